# One pass for all families, and what else held `share` at 1,200 calls/s

At 50e48d5 one core answered 73-93% of 2,000 calls/s of `history` on time, after 60 to 100 s of warm-up. We had blamed the windows that are asked for once. A line of trace for every order and every turn of
the builder showed that the host was simply never warm: 100 s into a run it was still making slices.

All figures here are CPU time on shared Zen 5 cores, whose speed wandered by a factor of two from run to run. They show proportions. The [docs](earlier-runs.md#long-windows) have the timed runs.

## What the time went to

| Seen | Cause | Change |
|---|---|---|
| Half of the core in plain scans of up to a year, 25 s into a run | Slices did not fit 512 MiB. Families were taken to be thrashing, and scanned | 1 GiB; no whole tallies above the leaves; thrashing is judged by the rows that a chore has read |
| 3.9 M pages decoded, where the table has 0.2 M | Each family went through the row cache by itself, and one-off edges flushed it | One pass for all families; edges bypass the cache |
| 5 ns for each row and family | See below | |
| A third of the core in one-off edges of 365,000 rows | Leaves are days | Finer slices for the busiest families |
| Misses of the page cache | The disks read 8 MiB ahead of each page | `POSIX_FADV_RANDOM`. Its gain was not measured apart |

## The cost of a row

| Step | One leaf of 91,000 rows for about 50 families |
|---|---|
| Each family alone, through the row cache | about 22 ms, by 1.2 ms for each turn of three leaves |
| One pass, in parts of 32,768 rows | 15-20 ms |
| The guest offers its rows in place of listing them | 16-21 ms |
| The search for a key's seat is a vector loop | 10-14 ms |

Offering saved two copies and the wiping of the list, about a fifth of the pass, and showed no gain, because the same edit made the search slower. The compiler had turned a select that was marked
unpredictable into a branch, and had done so in the older loop too. A test of the loops alone gave these nanoseconds a row:

| Loop | Zipf 1.0 | One key has 90% |
|---|---|---|
| Scalar cuckoo, when it compiles without branches | 2.5 | 3.5 |
| **Cuckoo with two gathers** | 2.3 | 3.5 |
| One probe with one gather | 1.3 | 2.6 |
| One probe, scalar | 1.7 | 1.9 |

One probe needs a second path for keys that collide, which we estimated at 0.5 ns, so it was not built into the product. Table copies had their own copy of the loop, and now share this one.

A threshold's family could be made from the next stricter one and a band, which would halve the rows that functions get. After the vector loop that was a fifth of the pass at most, and it needs one roster
for several families. Not built.

## Whole tallies under a rare filter

With 1% of the rows matching, a month has too few rows for a bound, so its top needs whole tallies.

| Option | Outcome |
|---|---|
| A whole tree beside the abridged one | Whole slices hardly shrink towards the root: about 600 MB for 14 families, by arithmetic |
| Scan the window | 10-60 ms a window, a quarter of the core |
| **Leaves of up to 4,096 matching rows stay whole, and serve both ways of summing** | About as much memory as the abridged leaves that they replace |

## Edges

| Option | Outcome |
|---|---|
| Make small slices at first sight, as before | Two to three times the cost of reading the edge once, and seldom used again |
| Never make them | 200,000 matching rows for a window |
| Subtract the shorter side from the leaf | 1.6 times fewer rows by arithmetic. Not built |
| A host's 4-hour slices as the base for all families | A second pass for failovers, and nothing to fall back on when a host gives up a partition. Not built |
| **Children of the leaves, for families with a sixteenth of such windows** | 80,000-100,000 rows, for about 130 MB |

## What went wrong

- **We capped the level of whole slices by a window's rows.** A window that reaches to a wild timestamp has few rows and countless leaves. The random test found it before it was on main, and took 97 GB doing so.
- **A failed abridgement was noted under the window's true size,** and the next order looked it up under its estimate. Where the estimate was poor, a top was ordered again for ever. The [differential test](differential.md) found it in seed 5104006.
- **A turn made one leaf, in five runs of the function.** With `slice_rows=4` that took minutes, and five more seeds failed. A turn now goes on for 2 ms, a leaf is divided only where that pays, and a call
  on a small table scans once it has waited for half of its time.

## The timed runs

Each is 60 s of `history` with checked answers, and none had a wrong one. "Fresh" is straight after the load; the others follow a restart on the same data, with new filters.

| Commit | Machine | Ledger | Calls/s; warm-up | On time |
|---|---|---|---|---|
| 50e48d5 | the busy one | `share` | 2,000; 60 s | 93.2% |
| ba91036 | the busy one | `share`, fresh | 2,000; 60 s | 100% |
| ba91036 | virtual | `share`, the first fresh | 2,000; 60 s | 98.1%, 99.999%, 100% |
| ba91036 | virtual | `hot-share`, the first fresh | 1,000; 60 s | 87.2%, 90.0%, 85.9% |
| 1ec22f7 | virtual | `share` | 2,600; 110 s | 97.9% |
| 1ec22f7 | virtual | `share`, H alone and I alone, for 30 s | 2,500 and 400; 100 s | 100% and 100% |
| 1ec22f7 | virtual | `hot-share` | 2,000; 300 s | 85.4% |
| e54a3e7 | virtual | `share` | 2,000; 60 s | 100%, 99.999%, 100% |
| e54a3e7 | virtual | `hot-share` | 1,000; 240 s | 99.3% |

On [50 machines](earlier-runs.md#long-windows-on-50-machines), a first run's report was lost, because we ended it while the oracle was still checking. Eight pinned hosts on one machine, at ba91036 and unchecked, missed no call at
2,000 a second from their 18th second on, none for a kill, and about 640 for a pause.

`recent` ran in turn against dd4aff7 twice, three pairs each, on 12 nodes with `day`. Goodput was held for 8 s.

| Commit | Its goodput | dd4aff7's | p99 at those rates, ms |
|---|---|---|---|
| 840b295 | 7,272; 7,336; 8,000 | 8,000; 7,930; 7,272 | |
| ffca13c | 7,207; 8,724; 8,000 | 6,608; 5,557; 6,060 | 247-405, against 70-251 |

## What is left

The profile is flat. A warm host spends about two fifths of its time on windows that are asked for once, mostly in reading pages that no cache holds. `hot-share` has 2.75 times the rows, so its first
pass and its key files do not fit a warm-up of 60 s. Slices on disk would not help there, since each run draws new filters.

On many machines a kill costs almost nothing and a pause about 2,000 calls. So cold caches alone do not explain the pause. The orders that pile up until the failover probably reach the stand-ins just as those lose the slices of their
whole set of partitions. A new set could take over the old set's slices and add only the new partition; that is the next thing to try. A deploy has the same gap, as it prepares only the slices of single partitions.
