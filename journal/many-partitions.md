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

## What is left

- Sheets belong to an exact set of partitions. On cores that are too full, leaders change, each new set makes its sheets again, and that fills the cores further. With half of its six cores taken away, the cluster answered 55 to 72% of 600 calls/s.
- Rehearsed roles hold about half of the sheets. If they made stacks alone, a node would need some 200 MiB less. Steps twice as long for tops would save 75 more. What either costs after a failover was not measured.
- Adding up a summary passes over a chunk about ten times. One pass would save a seventh of a list's order.
- The four coordinators use half as much CPU again as the other eight nodes, and lead as many partitions.
