# One read path

## The problem

[Stored sums](stored-sums.md) stood beside the slices behind a switch, so a host had two formats, two keepers and two ways to get warm, and the tests reached each half of the time.
The slices, their files, ladders, sums of windows, spills, shortlists, grains and rehearsals were deleted. 8646e1e2 is the last commit that has them on by default.

## What had to stay

| What slices also did | Options | Chosen |
|---|---|---|
| Short windows over many partitions | See [recent-rows.md](recent-rows.md) | A copy of recent rows |
| Running tallies | Keep old versions and compare their blocks; follow the journals | The journals. An old version holds up a purge, and after a merge all its blocks differ. They now add up with the same code as a scan, and have a cache of 130 lines in place of the slice store |
| Repeated windows of flat tops and large tallies | Scan them; a running tally | A running tally, once sums have called the order too costly |
| A long scan that several workers share within one partition | The usual run; keep it | Kept. The usual run has one cap on CPU for a whole partition, which a year of it would pass |

**The aim of half the size is missed.** The tree had 11,600 lines without its tests. Those two parts and their timeline have 2,700, but the stored sums have grown to 9,700.

## During an upgrade

Until `upgrade finish` nothing new may be sent, so there is no shared menu and no sketch.

| Option | Verdict |
|---|---|
| Scan, and keep running tallies | One call in twenty has a fresh window of weeks. A host could not hold the peak |
| A menu from each host's own counts | Needed in any case. Alone it leaves a restarted node cold just as it takes its partitions back |
| **That, started from the recipes on the node's disk** | Chosen. A top lists its watched keys, with its highest bucket as the ceiling of all others, which 0.8.0 understands. A later round that needs more is a scan |

At the finish each host gets other watched keys. It goes on with its own until it has the sums of those.
The simulator shows that such a host answers from sums and sends nothing new. It scans no top across the finish, though its tops have too few keys for lists. **No upgrade was timed at the peak.**

## Slow functions

One pass makes all families of a block. So a function that takes its whole cap held a worker for half a second for each block and filter, and all other sums waited.
Refusing it sums would hurt the calls that gain the most. It is now found by a cap of 100 ms on its first pass, and then made after all others, in spare time. This was not timed.

## Old and new

These are single runs of 8646e1e2 and 2b21a65f, one after the other, on an AMD EPYC virtual machine at a load of 70 to 130. No checked answer was wrong.

| `bench/questions` on two cores, warm, ms | Slices | Sums |
|---|---|---|
| `mcc`, `category`, `top`, `drill`, `velocity` | 3.8, 5.7, 4.1, 4.7, 4.7 | 4.2, 6.1, 5.3, 5.7, 4.7 |
| `bottom`, `movers`, `rate`, `per-country` | 6.5, 6.6, 9.5, 6.6 | 5.7, 6.1, 9.9, 7.3 |
| `usd`, `series` | 4.9, 6.0 | **7.6, 17.3** |
| `cards`, which is always a scan | 459 | 530 |

| `desk` on `share` at 500 calls/s, 60 s after a start without either | Slices | Sums |
|---|---|---|
| K on time; p50 | 84.0%; 12 ms | 86.9%; 45 ms |
| L on time | 100% | 86.8% |
| The other classes on time; p99 | 100%; 27-32 ms | **98.1-100%; 366-574 ms** |
| Bytes a row | 30.6 | 45.9 |

The host's core was full in both. **Beside K, a cold host now delays its other calls.** We think that the cause is the making of large sums, of which one step reads a whole stretch on the only worker, but took no profile.
Making those last and in spare time, as for a slow function, would end that. It was not tried, as flat tops depend on those sums to get warm at all. Class J was not measured.

## Not done

The files name a filter by a hash without a salt. A salt in the menu's item would make all sums again whenever an item is listed anew, as at the finish of an upgrade.
