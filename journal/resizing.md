# Resizing on one-core machines

**The problem.** Draining 12 of 24 one-core hosts missed 0.16% and 0.51% of the calls, against a target of 0.1% ([balance.md](balance.md)). Slices have since added more caches that
belong to a host's whole set of partitions.

Only 21 machines could be had, so these runs go from 9 one-core hosts to 18 and back, with two gateways of two cores. Each host has the share that it would have among 12: 100 of 900
partitions, and a ninth of 15,000 rows/s of writes. The ledger began with 12 hours. The machines were slow. Writes and the tunnel took about half of each core, and at cb75849 a ramp
from 300 to 700 calls/s missed 7% with no change at all. Every node's counters were read each second.

## The causes

| Seen at cb75849, at 350 calls/s | Cause | Cure |
|---|---|---|
| 870 misses as the leaders changed while growing, and 420 while shrinking. Functions got three to four times the rows, and 20 copies were made | A new node had no copy, no partials and no trusted stage. An old one had its next copy, but no partials on it | Dry runs of the last 512 jobs over the next set (9616f72) |
| The same | Orders amid the hand-overs had sets that no cache fits | Calls without keys wait up to 250 ms for the change to end (4b88b91) |
| 370 misses as the notice began | The next copy was made at the scans' priority, and new memory is dear on these machines | It is made at the lowest priority (67b39bc) |
| 850 misses while the last replicas moved to the remaining hosts | A host with a third of its time free got six moves at once. That third leaves out the log, flushes and the kernel | The first 30% do not count, and a move needs 10% (e7da39a) |
| After the drain one host led 236 partitions, and in the next run 252. Its row cache overflowed, so it could not be warmed | The cost of each order made a host of few partitions seem slow, and one of many seem fast | No host counts as over 1.25 times as fast as the typical one, and one with little work never gets slower (18aa848) |

The cures were not measured apart, and the two percentages are a guess. The notice was also raised from 15 s to `slicing_patience`. After 15 s each node had gone on
waiting for its slices alone, which would spread one change over many. No run here had slices that large.

Dry runs were chosen over teaching each cache to prepare itself. There are six of them, and the right form of each follows from the orders. They cost a second run of
some hundreds of orders on each host, and the memory of both sets for a while. Not built: keeping a fourth replica, so that a drain could copy everything before the remaining hosts get the load.

The price of the slower moves is time. A drain took 92 s before, and 130-167 s after, at a lower rate of calls.

## Every run

Misses are of the calls offered while growing and while shrinking. No checked answer was wrong.

| Build | Mix, calls/s | Growing | Shrinking | Notes |
|---|---|---|---|---|
| cb75849 | `recent`, 350 | 1,451 of 35,184 | 1,538 of 45,709 | 210 fell before any change |
| The first three cures | `recent`, 350 | 5,974 of 34,927 | 1,615 of 42,064 | One host was swamped from the start. The changes of leaders themselves cost 3 and 185 |
| bba0591, also the slower moves | `recent`, 150 | 99 of 19,814 | 80 of 22,430 | 99 while replicas moved; 75 as the host with the most partitions took over |
| 18aa848 | `history`, 150 | 13,566 of 19,273 | abandoned | It missed 68% before the change too. Each host's 1 GiB of slices was full, and table copies were made again and again |
| 18aa848 | `recent`, 150 | 0 of 19,636 | 0 of 24,624 | After a new load. The two minutes before missed 5, all in the first second |
| 18aa848 | `recent`, 150 | 0 of 19,530 | 194 of 24,849 | All during the last moves, most when a host with 128 partitions fell behind. Leaders are not balanced while replicas move |
| 18aa848 | `recent`, 350 | 1,791 of 45,372 | 25 of about 52,500 in 150 s | 842 fell before any move, at the step up from 150 calls/s, and the rest in the first 32 s of moves. The hosts were ended by mistake 15 s before the load, with the drain unfinished, and 5,076 more missed then |

18aa848 also has cheaper slices and no reading ahead on disk, so the last rows owe something to those. In those three runs no call missed as the leaders changed.
What is left is a host that is nearly full and still takes part in one move at a time.

On one machine, 12 to 24 nodes of one thread each shared 20 cores with other work, at a load average of 26 to 58:

| Build | Mix, calls/s | No change | Growing | Shrinking |
|---|---|---|---|---|
| 2d8274e | `recent`, 400 | 0 of 8,066 | 420 of 40,054, all after the last move | 0 of 40,020 |
| 18aa848 | `history`, 500 | 150 of 65,428 | 2,957 of 64,767 | 4,205 of 64,572 |
| The same, with small later changes | `history`, 300 | 0 of 9,095 | 832 of 29,956 | 7,293 of 30,370 |

In the last growth the change of 716 leaders cost no call. Nearly all misses fell in the first nine seconds of the notice, when 24 hosts prepared at once on the 12 cores that they got. In the last
shrink they got only 6. So `history` is not shown to meet the target anywhere.
