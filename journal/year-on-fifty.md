# A sixth of the year on 50 machines

## The question

One machine can hold three hosts' shares of the year, with 23 GB of rows. It cannot show three things, for which 50 one-core hosts with 6.7 billion rows and three replicas are the smallest true test:

1. **Do bounds prove a top across many hosts?** A lone host has every row of its merchants. Among 50, each has a fiftieth of them, and its slices list only their largest keys. How often does a call need more rounds, and what do they cost?
2. **What is the tail** when every wide call waits for the slowest of 50 hosts and passes through relays, each host following eight partitions beside its own four, in 4 GiB?
3. **Does a load keep its 150,000 rows/s for each host** until every host has 400 M rows?

## The run

50 hosts, three gateways of four cores and a driver, all AMD EPYC virtual machines with a tunnelled network, ran 590c064c for 48 minutes. That is before the [strips](stored-tree.md) and the present way of making slices.
Each figure is one run. **The target of 2,000 calls/s is missed by far, and one partition is the cause.**

### Loading

| Rows loaded | M rows/s | |
|---|---|---|
| Up to 0.3 billion | 7.1 | The hosts of the busiest partition had no idle time, and the others a third |
| At 1.5 billion | 4.1 | |
| At 3 billion | 3.1 | Those hosts spent 82% of their time applying, about half of it in reads of locators |
| 3.8 to 6.2 billion | 4.8 | After the change below, on those three hosts. The tunnel then took 40% of their core |
| All 6.66 billion | 3.8 | 77,000 rows/s for each host, against a target of 150,000 |

We believed that a ledger with ascending ids has no [locators](finding-rows.md). It has them when several loaders run side by side: they may be 50 M rows apart, which is 21 blocks of the busiest partition, so a key
passes the ranges of many blocks. Each later key was then sought in every locator, and those had outgrown the cache. A locator now knows the ranges of its blocks, and is not read for a key outside them.
They are still made, at 4 bytes a row.

### Calls

| `history`, from no slices | Offered | On time |
|---|---|---|
| The first 2 minutes | 1,000/s | 1.6% |
| The next 3 | 1,000/s | 6.6% |
| The next 3 | 1,000/s | 23% |
| Then class E alone, for 15 s | 2,000/s | 100%, p99 218 ms |
| Class F alone, for 15 s and later for 70 s | 2,000/s | 14% and 33%; all in the last second |
| Class G alone, for 15 s and 30 s | 400/s | 27% and 46% |

A usual host was 30-60% busy, mostly with the slices of the partitions that it follows. One that had finished served class G on 0.12 of its core.
The busiest partition has 354 M rows in 3,200 blocks. The balancer left its leader almost nothing else, but its store of 1.3 GB was full, and after 15 minutes two orders in three still waited for slices.
Nearly a third of that host's time went to walking the outline of its blocks and looking slices up. Its leadership also moved under load, to a replica that was no warmer.
While one host was behind, the gateways refused 80-95% of all calls as overloaded.

## What it answered

1. **Tops.** No top failed for want of a proof, and the stage of merging lasted 10 ms for merchants and 0.4 ms for accounts. Later rounds were not counted. Of the last run of class G, 60 tops of up to 30 days equalled the oracle's and 566 more were in order; no other answer was checked.
2. **The tail** cannot be seen until the busiest host keeps up.
3. **The load** does not keep its rate. The busiest partition's hosts bound it, as they do calls.

Our wrong guess was that `share` bounds the cluster. `hot-share` does, from a cold start and with blocks that overlap, and it fits on one machine. So no more machines are needed until it holds 2,000 calls/s there.

## The second question

On one machine `hot-share` now has 99% of 2,000 calls/s on time. That host follows nothing, has every row of its merchants, and has a page cache that no neighbour shares. So the same 50 hosts are asked again:
do they hold the peak with their followers in 4 GiB, what do tops and the tail cost across them, and what do a kill, a pause and a deploy cost when each stand-in holds a year?

## The second run

The same fleet ran for 78 minutes, and got a new build four times. Clients repeated a silent call after 400 ms. Each figure is one run. Other tenants took a tenth to a third of some hosts' time, and the tunnel and the kernel about a fifth of every core.
**The cluster now becomes warm and serves 500 calls/s. It answers about 1,200 of 2,000, so the target is still missed.**

The load took 1,647 s, which is 4.0 M rows/s or 81,000 for each host, and the busiest hosts then sorted blocks for 166 s more. No function had over 5% of such a host's profile.

| Build and settings | Offered | On time |
|---|---|---|
| c00a00c4, from no slices | 2,000/s for 7 minutes | 30%, 37% and 32% in three parts |
| 95cc2be9, from no slices | 2,000/s for 210 s; then 500/s; then 1,000/s | 29-39%; 99.5%; 71% |
| c71bd836, restarted, without rehearsals or measured balancing | 2,000/s, twice for 60 s | 57%, 56% |
| With the last two cures below, from no slices, default settings | 500/s for 300 s | 27% and 57% in the first two half minutes, then 99.5% and over 99.96%, but for 94.9% in the one with a move of 13 leaders |
| The same run | 1,000/s for 120 s; 2,000/s for 120 s | 79-94%; 49-61% |

At 500 calls/s the p50 was 80 to 100 ms, and a second's p99 about 230.

### What went wrong, in the order that we found it

| Fault | Cure |
|---|---|
| During the load, the balancer of disks moved all three replicas of the busiest partition. The log outran each copy of 7 GB, so two of them were made three times. They arrived unsorted, just as the calls began | Such a partition is no longer moved, which only a unit test shows. A log can still outrun a copy |
| **Standing families grew without end,** from 51 to 124. A busy cluster sends some orders twice, so a threshold of one call counted as repeated, and was [made for all functions](many-filters.md) and the whole year on every replica. That slowed the hosts, and more orders came twice | A filter joins a menu only with a second window. Alone, this left up to 80 families after seven minutes |
| Two calls over a day, minutes apart, drew the same threshold by chance, with the same result | Only a window with a 64th of the rows counts. After four minutes hosts had 51 to 53 families |
| A restart took 100 s to become warm. Recipes were saved at the end of a round over all replicas, which took longer than the slower hosts had run. We inferred that those removed their slices as leftovers | They are saved before each replica. No restart was tried afterwards |

One host alone shows none of the last three: nobody sends it an order twice, and its round is short.

### What bounds it now

- **A wide order costs a usual host about 500 µs, and the slowest fifth over 1 ms,** background work included. At 750 such orders a second, the scan threads of the median host were busy 54% of the time, and those of eleven hosts all the time.
- **A host reads 10 to 35 MB/s from its disk.** Its process has 2.1 to 2.5 GB, which leaves at most 1.8 GB of page cache for 10 GB of files. The store of slices is full on nearly every host. `share` has a third of those files.
- **Slices of followed partitions take a quarter of the core for over nine minutes,** also on a host that has no time to spare. Each new standing family starts another round, and makes every replica count as cold.
- Twice we saw a host write the files of all its families anew, at 130 passes a second in one case. We did not find why. A change of grain is the suspect.
- The balancer gave the busiest partition's host two more partitions, on measurements that included this background work.

We guessed that rehearsals were the cost. Without them the cluster answered no more.

### Faults at 500 calls/s

In 150 s, 862 of 75,028 calls missed. No answer of the second run was checked: the oracle had not finished with this part's after 50 CPU-minutes.

| Fault, on a usual host | Calls missed |
|---|---|
| Killed, and started 15 s later | 629, nearly all within 4 s |
| Paused for 3 s | 0 |
| A deploy that changes a handler, live in 16 s | 219, at the switch |
| None | 14 |

So `rack`, where a kill and such a deploy cost nothing, is too kind: its rows fit in memory. The next steps fit one machine again. `three-shares` has the followers and the short memory, and has never run.

## The third question

`three-shares` showed the same full store, the same reads and the same endless passes on one machine, and their causes were mended there. Three hosts have no relays, no tail to speak of, and a third of each merchant's rows each.
Do the cures carry over to 50 hosts, so that they hold 2,000 calls/s from no slices, and through a kill, a pause and a deploy? This time the answers are to be checked.

## The third run

The same fleet ran for 87 minutes. One host's machine vanished after 35, for a cause that we do not know. Its replicas had been made again when we looked 12 minutes later, and 49 hosts went on.
**The cluster now serves 1,000 calls/s, mostly 1,500, and 87-93% of 2,000. The target is still missed, and so is every fault.**

The load took 1,192 s, which is 5.6 M rows/s or 112,000 for each host. The busiest partition stayed where it was, and its hosts sorted blocks for five minutes more.

| Build | Fan-out | State | On time of 2,000 calls/s |
|---|---|---|---|
| bb4735a0 | relays | from no slices, 240 s | 41%. Nearly all replicas were then warm, and the passes had ended |
| | relays | the next 70 s; 120 s | 73%; 81% |
| 0edbc381, with three scan workers | relays | restarted, as the host vanished; the next 60 s | 42%; 46% |
| 2f1cb5ee, with mixed cache sizes | relays | 105 s, after a restart and 45 s at 1,000 | 70% |
| | direct | the same, with other sizes | 99.7% |
| | direct | the next 150 s | 85%, while two hosts were full |
| 28574ebb | direct | 150 s, after a restart and 150 s at lower rates | 91% |
| | direct | 180 s, after the faults below | 87% |
| | relays | 105 s, after a restart and 45 s at 1,000 | 55%, rising to 84% |
| | direct | the same | 93% |

**Relays were the largest loss.** They were chosen on hosts that were a fifth busy. Here a relay is itself nearly full, and every call passes seven of them. Without them a gateway used 0.65 of its four cores, in place of about 0.55.
So `relay_from_hosts` is now 400. Three hundred idle hosts had served 2,000 calls/s directly, and a thousand had not, so the limit lies between those. Neither size was run with the present code.
We first took the 99.7% for the target met. No later run repeated it.

| Tried on some hosts, beside the others | A host's CPU, in % of its core |
|---|---|
| Defaults | 46 |
| A second scan worker, to work while the first waits for the disk | 47, and no shorter waits. Not kept |
| Caches smaller by 700 MB, to leave more page cache | 54 |
| In a second run: defaults; 420 MB more for slices; 300 MB more for rows | 47 and 51; 52; 53 |

### Faults

| Calls missed, at 28574ebb | Of 338,029 at 1,500 calls/s | Of 180,861 at 1,000 |
|---|---|---|
| A usual host killed | 2,022 | 906 |
| Its return, 15 s later | 1,045 | 0 |
| One paused for 3 s | 1,299 | 1,633 |
| A deploy of another handler | 15, live in 5 s | 0 |
| At other times, in spells of 3-6 s whose cause we did not trace | 3,266 | 1,193 |

Of the run at 1,500, the oracle checked 3,100 answers, 701 of them in full, in 49 CPU-minutes. None was wrong. The other runs were not checked.

### What bounds it now

- **Fresh windows.** With one class at a time, a call cost the mean host 0.2 ms in E, 0.3 in F, 0.4 in G, 0.95 in H and 2.7 in I, background work included. At 300 calls/s the long tail of H stays fresh for many minutes, which a benchmark at 9,000 calls/s never shows.
- **Their edges miss the page cache.** One host made 3,900 reads a second, and its scan worker waited for them 29% of the time. That was before [all edges were asked for together](true-host.md).
- **Leaders are uneven.** Hosts led from 25 to 192 M rows, beside the busiest partition. The mean host was 70% busy while the slowest five were full, and the balancer dropped moves whose successors did not become warm.

Three hundred machines would have a slower slowest host, so they were not asked.
