# Hosts of many small partitions

**The problem.** On `recent` at 4,000 calls/s, the tuned tree [was worse than 0.6.0 in three pairs of three](cost-of-0.7.md#after-the-tuning), with 2.3 times its memory. The target for that mix is 20,000 calls/s on 32 cores.

Figures are from a shared Intel Xeon virtual machine at a load of 20 to 130, and each is one run. *The cluster* is `day` on 12 nodes with `--cores 2`, all on six cores with their driver. It gets 3,000 rows/s, and its files are in memory, so syncs are free.

## Where the memory went

At 600 calls/s, half a minute after a start:

| | MiB in all | Row cache | Slices and sheets | µs a call: all; scans |
|---|---|---|---|---|
| bf2fd4cd | 22,671 | 10,337 | 7,084 | 7,305; 3,666 |
| With `rehearsal_percent=0` | 14,117 | 5,523 | 4,735 | 5,935; 2,410 |
| With rehearsals, and a short window of a large block read by pages | 18,181 | 6,812 | 6,820 | 8,128; 3,943 |

| Cause | Found by | Cure |
|---|---|---|
| **Rehearsals never settled.** A node has four roles of 25 partitions, and spent a quarter of a core on them for five minutes. That is three of the comparison's 17 cores | switching them off | A role now settles by the partitions that it has visited, whatever its orders cost |
| A partition's day is one block, which counted as new. So it was cached whole for its last hour, 220 MB for each hundred partitions, on the leader and on its successor | a heap profile | A window of under a quarter of a large block is read by pages |
| Successors were dealt in turn, so moving 14 of 1,200 leaders gave many later partitions another. Every node then decoded a third set of blocks | the row cache growing by 2.3 GiB after a rebalancing | A leader's many partitions are dealt by lot |
| Sheets stayed until the budget was full, though windows slide on, and so did those of sets of partitions that had lasted a second | the store's bytes by kind | They go after a minute without a use |
| Each filtered column had blocks in seven sizes, at 140 bytes a row for each size | the same | Three sizes. A wide call costs 1.71 ms against 1.75 |
| Up to 15 workers made the same stack at once, on nodes of 17 | a log of what was made | One claims it, and the others wait |

The last three were not measured apart. With them a host's own sheets take about 320 MiB: 33 in stacks, 135 in blocks and 150 in step sums. A rehearsed role takes 55.
The lists' columns still lie in memory twice, which is the price of a warm successor.

### Against 0.6.0

0.6.0 loaded the ledger and ran after a restart. Then this design ran on the same folder, with all of the cures. That is one pair, and not in turn.

| Calls/s | Build | On time | p50 ms | p99 ms | Cores | MiB |
|---|---|---|---|---|---|---|
| 600, after 45 s | 0.6.0 | 36.5% | 314 | 785 | 5.9 | 12,105 |
| | with the cures | 100% | 26 | 68 | 4.4 | **21,405** |
| 1,200, right after | 0.6.0 | 65.1% | 281 | 749 | 5.6 | 12,716 |
| | with the cures | 100% | 60 | 168 | 5.2 | **23,232** |

0.6.0 started without a record of its heat, and had probably not got over its cold start, so these times flatter the newer build. **The memory is still 1.8 times that of 0.6.0.**
Lists with whales then held 500 calls/s with 99.8% on time, at 6.4 ms of scans each, rehearsals included. No checked answer was wrong.

### Against bf2fd4cd

| At 1,500 calls/s | Seconds of calls before | On time | p50 ms | p99 ms | µs a call | MiB |
|---|---|---|---|---|---|---|
| bf2fd4cd | 45 | 100% | 202 | 511 | 3,699 | 24,599, and rising |
| With the cures | 170 | 100% | 137 | 434 | 3,710 | 22,109, and nearly level |

**So the cures take off a tenth of the memory, and no CPU once the cores are full,** when little is rehearsed anyway. At 600 calls/s, scans fell from 4,100 to 3,100 µs a call between the first minute and the third, against 2,400 without rehearsals.
A node keeps 760 MiB of rows and 630 of sheets, where 0.6.0 has 580 and 190. Both runs with the cures also moved leaders in their first minute, 21 and 53 of them.

## The roofline

At 1,500 calls/s the six cores are full, and a call takes 3,700 µs. The target allows 1,500. The floors are by arithmetic: 100 ns for a miss that nothing overlaps, 1 ns for a row, and 5 µs to carry and start an order.

| Part | Share | µs a call of the mix | Its floor | Why no less |
|---|---|---|---|---|
| Lists on the hosts | 24% | 880 | 200 | 280 keys of about five misses each, 128,000 rows, 12 orders |
| Wide windows on the hosts | 21% | 790 | 50 | 12 orders of 2,000 rows and up to 13 pieces |
| Loops | 30% | 1,050 | 250 | a gateway's 150 µs, 24 messages' worth of bytes, and the writes' consensus |
| Handlers, merges and reducers | 6% | 230 | 60 | parsing a list takes 22 µs |
| Whole tallies for later rounds | 2.4% | 90 | 15 | |
| Applying, compaction, the log and the result store | 11% | 400 | 60 | 20,000 rows/s alone take 2.2 cores, loops included: 110 µs a call at the target |

No function of ours has 2% of the profile. A list's order is a fifth finding rows, a quarter adding them up, and a third fetching, filtering and copying them. So the target needs every part 2.5 times as fast, and **it is missed.**

## What was tried

`order_bench 8000 4000 12`, with the variants side by side. The figures are ms for a wide call on all hosts.

| Change | Outcome | |
|---|---|---|
| Blocks are picked from the sheet's packed columns, and the searches of a window's pieces overlap their misses | 1.71 to 1.60 for the two together. A summary with a threshold 1.86 to 1.64 | kept |
| One value takes the block of a whole sheet, where its rows are still in order | By country: summaries 1.17 to 0.90, accounts 2.91 to 2.64, **merchants 3.49 to 3.77.** No change in the mean, but that column needs one size of blocks in place of three | kept |
| Tops from sheets go through a spill and a shortlist, as those from trees do | 1.86. Merchants above a risk 4.3 to 6.1 | dropped |
| The same, with no slices under 32,768 rows | 1.78 | dropped |
| A top that was tallied whole is kept whole for later rounds | Merchants by country need 0.03 more rounds in place of 0.30, and those take 0.25 ms in place of 0.67. That is 1% of the mean, and a window that repeats would lose its kept sum | dropped |

### A sheet for each list

Lists repeat, so their rows can be copied once. A list that had come 64 times got a sheet of its keys' rows in its partitions' large blocks, sorted by time. The sheet named those blocks and their dead rows, so it needed no log of changes.
Scans left those blocks out, and the sums of spans served runs of the sheet. It is in the commit "Keep a sheet for each list of keys that keeps coming", and was taken out in the next.

| | Without | With |
|---|---|---|
| `keyed_bench` with 100 lists that all have sheets, µs an order | 93 | 70 |
| The cluster at 2,500 calls/s of class A, after half a minute: on time | 83.5%, 85.8% | 88.7% |
| Rows that the function got, for each call offered | 58,000 | 49,000 |

Each partition must still be probed for its small blocks and its memory table, which was a third of what remained. A threshold that never repeats still reads and adds up its rows, which was another third.
Sorting each list's rows by each filtered column would end that, at over a megabyte a list on every host.

## Wrong guesses

- **That the allocator's larger caches for threads had doubled the memory.** The two caches' own gauges explained nearly all of it.
- **That fewer sizes of blocks would halve the sheets.** The cluster's total did not move, because a rebalancing had just given every host a second set.
- **That counting partitions would by itself end the rehearsals' learning.** Orders that had only waited in the queue counted as dear, and kept the pace up.
- **That settled rehearsals would need little memory.** At a twentieth of a core they still keep every block and step sum of their roles.
- **That later rounds take a fifth of all CPU.** They do on three hosts. On twelve they take a fortieth.
- **That a list's sheet would halve its order.** The estimate left out the probes of the small blocks.

## A second pass

**This pass did not cure the comparison, because it measured another set-up.** We took the comparison's nodes to have all 17 cores, and never looked. `cluster up` gives each twice its share: two cores there, and four on 28.
The rule below needs five. So in turn with 0.6.0, at 4,000 calls/s, d4328ec9 still took 24 GB against 14, and in the quiet runs its p50 was 35-37 ms against 22. One run of the benchmark's own command would have shown it.
The rule could also let two cores do without a role of 16 or more partitions and under 4 million rows. With `--cores 2` and no rehearsals the cluster took 14,234 MiB, but a kill would cost more, as below.

The same cluster ran with `--cores 17` and 5,000 rows/s. Other work took up to half of its six cores at times, so CPU and memory compare better than latencies do.

### No caches for a role that is quickly learnt

A role is a quarter of a host's share here and on `rack` alike, and has about 2 million rows on both. What differs is the cores that can learn it after a failure: one there, and 17 here, as we thought.

| Rule | Verdict |
|---|---|
| Rehearse no role of many partitions | A host of one core with a hundred partitions needs it most |
| Learn each role once, and stop if that was quick | The row cache would keep its blocks, which are two thirds of the memory |
| Rehearse only the stacks | 200 of 700 MiB a node |
| **Rehearse no inherited role with under a million rows for each core beyond two** | Chosen. Nodes of one or two cores behave as before, and a planned change is still rehearsed |

| Build | Calls/s | On time | p50 ms | p99 ms | µs a call: all; scans | MiB |
|---|---|---|---|---|---|---|
| 0.6.0, after a minute of calls | 800 | 98.2% | 50 | 505 | 6,043; 3,257 | 16,228 |
| With the rule, after 20 s | 800 | 100% | 54 | 182 | 4,492; 1,972 | 15,029 |
| The same, five minutes later | 800 | 100% | 56 | 178 | 4,874; 2,035 | 15,916 |
| The same, with all six cores free | 900 | 100% | 12 | 72 | 4,947; 2,041 | 15,768 |
| | 1,700 | 100% | 20 | 76 | 3,141; 1,474 | 16,306 |
| That with a patience for scans, as below | 2,400 | 100% | 99 | 281 | 2,329; 1,263 | 17,409 |

Two more pairs ran on new ledgers, with 0.6.0 first, at loads of 60 to 216. Fault runs and compilers shared the cores, unevenly, so they settle little. The rates rose every ten seconds from 900 on.

| On time at | 300 | 900 | 1,300 | 1,700 | 2,100 | Cores that the nodes got from 1,300 on | Most MiB |
|---|---|---|---|---|---|---|---|
| 0.6.0 | 0% | 1% | 0% | 1% | 1% | 5.3-5.5 | 20,386 |
| The new build | 100% | 100% | 99.6% | 94% | 76% | 5.1-5.8 | 15,368 |
| 0.6.0 | 42% | 20% | 21% | 13% | 39% | 5.9 | 21,157 |
| The new build | 100% | 93% | **9%** | **0%** | **0%** | 2.8-3.5 | 18,713 |

0.6.0 never got over its cold start. In the last row loops ran late 200 times, and nodes suspected each other. No later run reached the 2,400 above: one with 5.8 cores had 81% of 2,000.
Its profile had the same shape, and unchanged benchmarks ran 15% slower at that hour. So the machine explains a part, and **a regression is not ruled out.**

**What a kill costs.** These are the calls missed in the seven seconds after it. No two runs had the same room, so they show only that the room matters more than the rehearsals.

| | Calls/s | Missed |
|---|---|---|
| `--cores 2`, which rehearses | 450; 700 on full cores | 36; 1,331 |
| No inherited role rehearsed | 450, amid a planned move; 700 on full cores; 1,000, twice | 95; 3,207; 736 and 1,497 |

### Leaders that moved for 9%

Half a minute after a start, the balancer moved 26 leaders to take the busiest host from 1.13 to 1.03 fair shares. Nearly every host got a new set of partitions. Memory grew by 4 GB, and 53% of 1,000 calls/s were on time,
where the next run had 100% without a move. Measured load now moves no leader while the busiest host has under 1.17 shares.

A price for each host whose set changes was tried first. At 15% for all hosts, three of the planner's tests failed, and at 7% two: a dead node's stand-ins were no longer relieved. A bar of 1.2 left a host that had once been slow with 49 of its 100.

**That run overstates the cost.** `cluster up` had remembered a `rehearsal_percent=0` from an earlier command, so the new leaders were not rehearsed. We noticed only later, after blaming those very rehearsals for it.

### The profile at 2,400 calls/s

| Part | µs a call | Its floor, as above |
|---|---|---|
| Lists on the hosts | 700 | 200 |
| Wide windows on the hosts, with later rounds | 570 | 65 |
| Loops and sockets | 715 | 250 |
| Handlers, merges and reducers | 145 | 60 |
| Applying, compaction, the log and the result store | 155 | 60 |

The target allows 1,500 in all. On 28 virtual CPUs of a machine whose host was busy, a search stopped near 7,200 calls/s, so **20,000 is missed by nearly two thirds.** That run was not profiled.

| Tried | Outcome | |
|---|---|---|
| Step sums of 8 bytes a row in place of 16 | 0.99 ms a wide call against 0.98, for half the memory of a top's sums | kept |
| Steps of 4,096 rows in the slices of one value, in place of 1,024 | Tops by country with their later rounds: 3.31 and 3.18 ms against 3.59 and 3.45 | kept |
| A stand-in's partitions are set apart without sorting all that it leads | The split had 1.7% of all CPU after a kill, and 0.4% before it. Not measured again | kept |
| Scan workers are woken a millisecond apart | 3,131 µs a call against 3,141, with no fewer switches | dropped |
| The loop writes waves itself, and not through the IO threads | 3,142. It saves 13 switches a call, which cost no more than the loop then pays | dropped |
| Least blocks of 1,024, 2,048, 8,192 and 16,384 rows, in place of 4,096 | +21%, +6%, -3% and +6% | dropped |
| Half the buckets in a roster | +5%, and four times the later rounds for accounts above a risk | dropped |
| Rosters for tops of one value; no slices under 40,000 rows; stacks made a third as often | +5%; +8%; +3% | dropped |

The figures in ms and per cent are from `order_bench 12000 4000 12 4`, with six variants side by side. So the sizes of sheets lie in a flat optimum.

Two ideas for lists fell by arithmetic. Fusing the adder's passes saves a quarter of its 4.7%. Kept sums for keys of 256 to 4,096 rows would spare an order 11 µs, and their look-ups would cost 5.

## What is left

- Sheets belong to an exact set of partitions. On cores that are too full, leaders change, each new set makes its sheets again, and that fills the cores further. Offered 2,600 calls/s with about four cores to run on,
  loops ran 300 ms late, 620 leaderships were handed over in seven seconds, and no call was on time. Doing without sheets is no cure, since a wide call then takes 28 ms.
  A host could go on using the sheets of a set that has lost a few partitions, and subtract their rows. That was not built.
- The balancer believes what it measures during such an overload: it then planned 56 moves. Twenty seconds later it planned 46 more by the stored rows, probably because the catalog had a new term and its model was gone.
- Three quarters of a list's rows belong to 900 busy accounts. Sorting each one's rows by each filtered column would save about a fifth of a list's order.
- The four coordinators use half as much CPU again as the other eight nodes, and lead as many partitions. By arithmetic their loops are full near 14,000 calls/s.
