# Stored sums

## The problem

A call was cheap only if its host had seen its like. A window that it had not seen cost 0.7 to 2.1 ms, a restart or a new leader was cold for minutes, and the caches took 11,700 lines and 1.3 GB.
A prototype with flat prefix records answered a fresh window in about 100 µs, but for three fixed functions, blocks that never overlap, and no sandbox. This entry is about making that serve any `row` function on real blocks.
[The format's page](../docs/internals/formats/sums.md) has the result.

**The aim of 100 µs is missed.** A fresh window costs 0.4 times what it did, and a repeated one 2.3 times. So `stored_sums_percent` is 0, and slices stay.

All figures are of `share` (133 M rows, 4 partitions, 51 families), on one core of an AMD EPYC virtual machine whose 32 cores had a load of 25 to 60. The same run varied by a fifth from minute to minute.
The prototype ran 1.5 times slower there than on a quiet machine.

## Old and new

One host with `stored_sums_percent=50`, so both share each second's noise, and all files in the page cache. These are µs of a worker for one order, from `perf`, in three rounds of 6 s. Answers were not checked in these rounds.

| Class | Slices, without their making | Stored sums | The prototype, with `pread` and separate columns, at such a load |
|---|---|---|---|
| F: trailing summaries | 55, 58, 58 | 121, 133, 140 | 60 |
| G: trailing tops | 73, 81, 81 | 208, 201, 236 | 77 |
| H: calendar windows | 219, 150, 170 | 356, 315, 345 | 118-165 |
| I: anywhere | 858, 696, 921 | 355, 293, 418 | 119 for a summary, 161 for a top |

Slices spent another 0-146 µs an order on their making. The prototype's figures are of a tight loop, and its tops are those of one host of 300, which seldom looks twice. A lone host must prove its tops, which is a quarter of their time.

| Other runs, one each | Slices | Stored sums |
|---|---|---|
| `history` at 2,000 calls/s, all of the host, before edges shared their chunks | 216-270 µs a call, 1,280 MiB | 394 µs, 610 MiB |
| `fresh` at 1,500 calls/s in 4 GiB, a minute after a start without a page cache; 1,392 and 1,668 answers checked | 647 µs, 1,220 MiB | 614 µs, 540 MiB. Half of the calls were parked |
| A process of 1 GiB in 1.5 GiB, `history` at 1,000 calls/s | | All on time, 420 MiB, 16 MB/s read |
| The same, class I at 500 calls/s | | All on time, 1,600 µs of workers, 1.25 parkings and 126 KB a call |
| 100 small partitions, `recent`'s B and D at 200 calls/s, with writes | 1,755 and 1,706 µs | 3,816 and 5,131 µs |
| From no sums at 2,000 calls/s | | 76% on time in the first 45 s, and 96% from 50 to 70 s |
| `hot-share` (366 M rows), five families, mostly from the disk | | Made in 21 s. A fresh summary 200-290 µs and a top of merchants 290, with one parking each. 480 MiB. The top of accounts was often not proved, and a fifth of those calls were late |
| Files | | 5.8 bytes a row, and 10.5 with the extracts of a lone host's tops |

**Sheets must stay for `recent`.** Its thresholds never repeat, so they have no sums, and a scan of a hundred partitions takes 2-3 ms more.

## The roofline

A fresh summary needs 6 records and 6 strips or pages in each partition. That is 48 reads of the page cache, at about 1 µs when none of their kernel structures is in the CPU's cache, and 4,300 rows at 5 ns. So about 70 µs is the floor of this layout on a quiet core.
It took 235-310 µs on the busy one, of which the kernel had 38%. The profile is flat, with no function above 7%: the time goes to about 50 reads and 30 edges that each start with misses of the CPU's cache.
In a top, edges are 60%. What is left to gain is fewer pieces: rows in groups (a third of the reads of edges), and one run of recent rows for all of a host's partitions.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| What a series counts | The rows that were live when it was made; all rows | All. It is then a function of the block's checksum, serves older and newer versions alike, and goes with its block in a purge. With live rows, each family would need its own run of later deaths |
| Levels | One crown over all blocks, as in the prototype; three levels | Three. By calculation one crown of the hot partition has 95 MB for each top, and the scrub would rewrite it many times a minute. The third level costs two reads |
| Stretches | By count, with splits and merges; by halving the time axis | Halving. It needs no state, and expiry, appending and the scrub move no other boundary |
| Files | One for a stretch; one for a block and function; one for a block and pass | The last. A rewritten block would copy 4 MB for each function in the first, and the second has 3,100 files for a limit of 4,096 open ones |
| A record | An encoded partial; flat cells with a legend | Flat. Peaks need flat arrays in any case, and equal legends are read once an order. Strings, tuples, sketches and sums of doubles are all just cells |
| Minimums and maximums | A count of the rows that hold each; a search | A search. Under `amount >= 500` the minimum is 500, and dead rows often tie with it. A count settles that, but not the death of the one highest row, which would scan 80 blocks on each call for an hour |
| Edges with peaks | Only steps inside the window; the nearest step | The nearest, which halves the edges. The rows that it subtracts are treated as dead ones |
| A miss | A thread that waits; a timer | A timer. Every pool that might wait has other work that must not. After three parkings the order waits among the dear ones |

## Each change by itself

| Change | Gain |
|---|---|
| The run above starts one member earlier, in place of a node's last record; peaks of a member that beats no claim are not read | Together 67 to 51 reads for a long fresh summary, and 35 to 25 for a trailing one. They were not measured apart |
| Sums from 512 rows a block, in place of 2,048 | 8,800 to 2,200 rows for a trailing summary, with one state of the newest blocks |
| Edges of all partitions share chunks; tiny blocks are not located; small blocks get eight steps | Together, F from 172-187 to 127-145 µs, and G from 314-326 to 200-300. They were not measured apart |
| No branch on whether a key is watched | It was 27% of the making, and then 4% of a loaded host. The source had no branch: the compiler made one |
| Only a few orders scan while their sums are made | At 500 fresh windows a second, the first 55 s made 640 passes over a block without it, and the first 45 s 1,590 with it. On time: 6.5% and 33% |
| A stretch is made again from the file that it replaces, and a follower's files leave the page cache | Not timed. By calculation a rewritten block took 1,300 or more small reads of 25 files, and takes 24 large ones of one file. Eight followed partitions wrote 2.8 GB through the cache |

Making 51 families took 17 ms of CPU a block before the branch went, and about 12 after it: 13 s for the year, against the prototype's 4.8 s in the same hour. The prototype runs its function once and sorts the rows into bands.
Here a function may emit any number of times for a row, so it runs once for each filter on the rows that no narrower filter had, which is about three passes. A function that emits once a row could save a quarter of the time by the profile. That is not built.

## What failed

- **Fetching a whole row of a stretch after a miss,** which mattered in the prototype. Parkings went from 5,128 to 4,993 for 4,000 cold calls, and the CPU from 1,111 to 1,066 µs. Edges miss on nearly every such call anyway. It was removed. Reads were not throttled, so it may yet pay at 3,000 a second.
- **Scanning whatever lacks sums.** The scans took the core, and the sums were half made after a minute.
- I guessed that records would cost the most, and designed them first. They are 6-7% of an order, and planning is 8-14%.

## Other functions

In SQL, over fresh windows of a month to a year, one call at a time. A scan takes 500 ms or more.

| Query | Host's time | Files |
|---|---|---|
| Sums by day | 0.4 ms | 3 MB |
| Countries by their average | 0.6 ms | 34 MB |
| Count, minimum, maximum and average by country and kind | 1.5-1.9 ms | 146 MB |
| Accounts by their largest amount: 8,000 keys a partition, one step a block | 36-39 ms | 241 MB |
| Merchants, lowest sum first: too many cells | a scan | none |

## Checks

`sum_runner_test` compares with a plain scan through corrections, deletes, expiry, merges, restarts, damage and older versions. 750 further seeds, of 36,000 orders, showed no difference.
Two of those orders could not be compared, as the scan of their older version [found a block's file gone](bugs/call-loses-a-dropped-block.md). Five planted faults, in the cuts, the signs, the peaks and the remaking of a stretch, each failed the tests.

## Not done

- The index takes 80 bytes of memory for each block and family: 4.5 MB here, but 130 MB for 1,500 families.
- A repeated window costs what a new one does, and so more than with slices. The profile has no part whose removal would halve that. A memo of cuts would, and would be a cache again.
- Opening a file whose inode is not cached blocks its worker.
