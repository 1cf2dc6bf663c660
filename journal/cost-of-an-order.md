# The cost of an order, and of making sums

## The problem

[Stored sums](stored-sums.md) made a fresh window cheaper than slices did, and a repeated one over twice as expensive. With the slices [gone](one-read-path.md), that was a loss for most calls.
On a true host at its peak, wide orders took 32% of the core, a third of it in 38 reads of the page cache an order. Making sums took all that was left, for minutes.

The aim was 40 µs for a trailing window and 100 for any other, with nothing kept for a window. **That is missed by three to five times, and `share` holds about 6,000 calls/s of the 10,000.**
The mix costs about what it did with slices at 2,000 calls/s, and more at the limit, where slices still answered 7,500 in two runs of three.

## Against slices

8646e1e2 with slices and 15c9c3a5 ran in turn, three times each, on the idle machine. Each had a folder of its own, whose first run began without slices or sums. Calendar windows kept their zone, which favours slices.
A run had 30 s at 2,000 calls/s, or 45 the first time, and then each row for 3 to 8 s. About 4,000 answers a run were checked exactly, at 6,000 calls/s, and none was wrong.

| | Slices | Stored sums |
|---|---|---|
| F at 4,000 calls/s, µs of the scan threads | 47, 43, 38 | 122, 128, 138 |
| G at 3,000 | 84, 77, 82 | 205, 185, 164 |
| H at 2,000 | 168, 196, 173 | 264, 263, 263 |
| I at 700 | 863, 921, 1,011 | 517, 516, 499 |
| The mix at 2,000, µs of all threads | 362, 275, 278 | 485 while it still made sums, 279, 269 |
| On time at 6,000, % | 100, 100, 84 | 94, 91, 100 |
| On time at 7,500, % | 85, 100, 100 | 89, 93, 79 |
| On time in the first 45 s from nothing, % | 77 | 69, and 92 in the next 6 s |
| The process, MiB | 1,100-1,170 | 660-710 |

An earlier run there, of fa1494ec, had 94, 180, 250 and 405 for the four classes, at rates of 5,000, 4,000, 3,000 and 2,000. So the changes after it show no gain on that machine, and F was dearer. Rates and the newest blocks differed, and we did not establish the cause. On the busy machine F took 78 µs at the end.
`hot-share` was not timed after these changes. [`true-host` was](cost-of-0.9.md#stored-sums-alone-on-a-true-host).

## Method

`share` (133 M rows, 4 partitions, 51 families), with the host on one core. Figures are µs of its scan threads for one call of a class, from `perf record -e cpu-clock` over 3 to 5 s, at 1,000 to 5,000 calls/s, with writes and with calendar windows in moving zones.
They include the one call in a hundred that has a new threshold and is scanned. Answers were checked in one class of each build.

The *busy* machine is an AMD EPYC with AVX-512 and a load of 30 to 180 on 32 cores. The same build varied there by a fifth, so a change's gain is given as that of its own part of the profile. The *idle* one has AVX2.

| Busy, single runs | F: trailing summary | G: trailing top | H: calendar | I: anywhere |
|---|---|---|---|---|
| 8646e1e2 | 169 | 334 | 555 | 548 |
| Images and groups | 132 | 244 | 429 | 541 |
| Finer steps without a filter; outlines | 140 | 274 | 365 | 655, at a lower rate and with a quarter of the orders parked |
| Cached records; listing open buckets | 111 | 222 | 399 | 661, with half parked |
| Placed rows | 91 | 202 | 372 | |
| Those fetched ahead | | 190 | | |

## The roofline

A trailing top has five to seven *pieces* in each partition: the crown, a stretch and a block with its edge, the newest blocks, the memory table and the copies of dead rows. They come to about 20 records of 1 to 5 KB and 5,000 rows.
That is 100 KB, or 10 µs at 10 GB/s, and 5 µs of additions. But each piece starts with five to ten dependent misses of the CPU's cache, at [170 to 330 ns](scan-speed.md): 30 to 60 µs for 24 pieces.
Entering the sandbox, making the reply and the scheduler add 25. So this layout's floor is near 80 µs for a top and 50 for a summary, and the aim was below it. A fresh window adds 35 reads at 2.2 µs.

## Each change by itself

| Change | Gain, busy |
|---|---|
| A leader holds images of the crown, the stretches and the blocks that stand apart, 110 MB here. Columns at busy cuts are cached decoded, in groups. A cut is exact before the plan is made | Timed together. Reads of the page cache went from 26 to 10 µs in F, 52 to 20 in G and 106 to 52 in H. Fetching and decoding went from 15 to 4 in F and 33 to 5 in G |
| Steps of 1,024 or 2,048 rows without a filter, in place of 2,048 or 4,096, and a quarter of that in blocks that are not full | Half of the rows of those edges. In G, finding and adding their cells went from 38 to 31 µs. It costs about a byte a row, by calculation, and a summary's making one more pass |
| The row cache keeps a block's record that a second order wants | Reads went from 20 to 10 µs in G, and the look-ups cost 3. Those that remain are of extracts |
| The entries of open buckets are listed without a branch, and looked up together | 8.4 to 3.2 µs in G, and 17 to 8 in H |
| Placed rows | Edges went from 74 to 57 µs in G, and to 43 once each was fetched ahead. The memory table, which still enters the sandbox, is 13 of those |
| A strip of times is kept only when a second order cuts it | To keep each one took 10 µs in I. Not timed afterwards |
| A leader's small blocks get their sums before they enter a version | Each was scanned whole for over a second of its fifteen, 2,000 rows and more for every top. Not timed |

A group, a record or a placed group comes in only at its second use, which a table of 8,192 hashes remembers. Otherwise windows that lie anywhere would decode whole groups, and push out those in use.
An order's own tries and rounds do not count as uses of its rows.

## Making

ms of CPU for a block and 51 families, busy: 16.2 before and 14.0 after, on a machine that the unchanged parts show to have been a seventh slower, and with the finer steps and the [larger extracts](watched-keys.md) in between. Idle, it is 15.6 after.
**The aim of 5 is missed.**

| Change | Gain |
|---|---|
| A top's function runs once, each row is placed once, and each filter's band adds its rows from that | Gathering rows went from 3.5 to 1.7 ms, finding cells from 2.1 to 1.2, and adding from 1.35 to 0.5. Listing each band's rows went from 0.4 to 1.0 |
| The agenda keeps its place between steps | 0.35 ms a block here, and 6% of the making with 2,800 blocks |
| A crown and an index rest for a second for each 256 KiB | They took 30% of the hot partition's core while the scrub ran. By calculation under 2%; not timed |

What is left, idle: the extracts 2.7 ms, which only a cluster of a few partitions has; the rest of the tops 4.9; the summary 4.2; reading and filtering 1.6; laying out and writing 1.0.

## What failed, and what was not built

| Idea | Why not |
|---|---|
| A quicker search for a watched key | In a loop by itself it takes 1.8 ns a row. With BMI2, AVX-512's gathers, three passes or one table it took 1.4 to 2.0. So the rows had to become fewer, or be placed once |
| Outlines of a node's members, in a quarter of the cache lines, and fetching records ahead | The plan took 19 µs before and after in G, and the records' checksums waited as long. Both stay, as they are a few lines |
| Steps at round times | A quarter of an hour has 950 rows, so the tops' records would take four to eight times the disk. Only summaries would lose their edges |
| Rows in groups on the disk | With `pread`, a group of all columns copies 40 KB for each edge, where three strips copy 12. It would pay only with a mapping, or on a disk whose reads bind, and a true host makes a fifth of those that it may |
| One prefix of the present end, for all led partitions | Corrections make the newest blocks and the memory table reach back months, so every window cuts them anyway. A receipt needs each partition's rows, and a top of accounts its buckets. By the profile it would save 11 µs of F's 94 and 20 of G's 180, idle |
| Keeping the sums of an edge | A top's exact record is as large as 250 rows, and the rows beside it would still be read. By calculation 8% |
| Keeping the sums of a window | By the profile it would halve the mix's cost, as it did with slices. But it serves only windows that come again, and a new leader would be slower than the old |
| Placing a summary's rows too | By calculation 1 ms of a block's 15 |

I guessed that reads were the cost, and that removing them would halve it. They were a quarter, and the profile is as flat as before.

## What is left

- A lone host looks twice at the buckets of short or rare windows: 41 µs of G and 85 of H, with its reads. A host of a large cluster seldom does.
- New thresholds are one call in a hundred and a tenth of the CPU. Their scan of a day reads and decodes every row.
- These runs had at most half an hour of corrections. After hours, each partition has three more pieces.
- A filter that was never seen still takes over a second for a year: reading and decoding three columns alone is 1 ms a block.
- The index still takes 80 bytes for each block and family.
