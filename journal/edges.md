# The edges of windows

The aim was 80 µs of a host's core for each call of `history` on `share`. It was not reached. All figures but those of the last section are from single unchecked runs on a
machine with a load of 60-160 on 32 cores, where the same build varied by 25% from one minute to the next. So each gain is given as the change in that part's own samples of a
`perf` profile, in µs for each call of the mix at 4,000 calls/s.

## The budget

| Part | Share of calls | Budget | [Before](host-profile.md) | After |
|---|---|---|---|---|
| Windows without a kept sum: class I and the first calls of H | 6-8% | 26 | half the core | 62-95 |
| Kept windows, with the answer: F, G and H | 53% | 16 | 20, without the answer | 21-24 |
| Lists of keys: E | 40% | 11 | 22-33 | 16-18 |
| New thresholds | 1% | 5 | 8 | 8, within the rows above |
| The loop | | 12 | 32 | 18-20 |
| The scheduler, the allocator, the log and the background | | 10 | | 15-20 |

A window without a kept sum has eight edges, which hold 35,000-45,000 rows and take three or four columns, and a top has about a hundred slices besides. Its roofline is set by memory:
about 200 KB of packed columns and 300 KB of slices, none of it in the CPU's cache, which is 50 µs at 10 GB/s. Two dozen reads from the page cache add about 30 µs, and the function with its tally 2 ns a row.
That makes 170 µs, and the budget allows 450. A summary takes 800-1,000 µs, and a top 1,200-2,300. The profile is flat: no function has over 3% of it.

The prototype with prefix sums takes 10-14 µs because it holds every row unpacked in memory, and knows the function. A host has 30 bytes of memory for each row.

## What helped

| Change | By itself |
|---|---|
| The row cache keeps pages on trial in an eighth of itself, once a table is seen to have outgrown it. A restart warms only recent blocks | The row cache went from 900-1,070 MB to 270-300 MB. The edges' columns, 1.8 GB, then fit the page cache. Before, the host was 76% busy at 4,000/s and answered 85-93% on time, since its one thread waited for the disk. With this and the changes below it answers all |
| Files stay open | 3.8 µs, all of `openat` |
| Edges are read by strips of 512 rows, only the frames that they touch are decoded, and a column that is both filtered and read is decoded once | Too little to tell from the noise. It did replace two ways to read part of a page with one |
| jemalloc keeps larger buffers in its threads' caches, and sweeps them less often | The allocator went from 15.6 µs to 9.3 |
| Rows are taken out of a sum in place, in the same run of the function that adds the others. A window that has passed no matching row makes no instance | Moving kept windows went from about 20 µs to 13 |
| In a large table, a cell gets a stack once 16 of 2,048 orders want it, and not 4 | With 4, the stacks of 115 days and their sorted blocks took 590 MB of the 1,280, and about 5 µs to make. Windows of a day cost about the same with and without them. The gain of 16 was not measured by itself |

## What did not

| Tried | Result |
|---|---|
| Spilling the slices of a top beside the keys of the largest, as its rows are | The same 12 µs, with alternate calls on either path in one profile. The time goes on fetching the slices, and not on the hash table. Removed |
| Reserving the hash table from the slices' sizes | Nothing measurable. Removed |

## Not built

| Idea | Why not |
|---|---|
| Leaves of 8,192 rows | They would save 22 µs of rows, and add about 11 for twice as many leaves. Slices take 6.4 bytes a row of the disk already, and the whole is at the target of 32 |
| Bounding a top's edges in place of tallying them | The leaders' own sums must be exact, so the rows still have to be read and put through the function |
| For each block, a matrix of prefix sums for its leaders at every 1,024 rows | It should halve the cost of these windows, and is the next thing to try. It changes what is made and stored for each block |
| Mapping the files | A bad sector would become a signal, and a fault costs about what a read of 8 KB does |

Two smaller costs remain. One summary in ten without a kept sum is added up twice, since a subtracted row equals its minimum or maximum, which costs 5 µs. Under a threshold that is often a tie,
and another slice holds the same value. Looking up contenders and tallying short tops whole cost 11 µs together.

## The goodput

These are checked runs at the end of the work, one of each and six side by side, on an otherwise idle machine of 32 cores. Each began without slices and warmed up for 60 s at its first rate. No answer was wrong.

| Case | Probes of 5 s: calls/s and the share on time | Holds |
|---|---|---|
| `share` | 3,000, 6,000 and 8,485 pass. 8,861: 80%, 9,253: 88%, 10,091: 73%, 12,000: 62% | Of 60 s. 8,485: 98.6%, 7,856: 98.5%, 6,772: 100% at 123 µs |
| J | 3,000, 6,000 and 8,485 pass. 8,861: 92%, 9,253: 80%, 10,091: 70%, 12,000: 72% | Of 30 s. 8,485: 94%, 7,856: 94%, 6,772: 100% at 120 µs |
| `hot-share` | From 2,000: 43%, halving to 8: 97% | None |
| `500-filters` | From 1,500: 52%, halving to 6: 71% | None |
| `flat` | From 1,000: 71%, halving to 8: 84% | None |

In the last three the host's core was 83-99% busy at under ten calls a second, so they show the making of slices and say nothing about a warm host. They were not profiled.

The mix at 2,000/s took 301 µs after 40 s, and 289 µs a minute later. The classes alone took 125, 104, 119, 172 and 1,364 µs, which their shares would make 189.
Class I alone is 68 µs of each call of the mix, so no work on the others can reach 80.

Before this work, at 2,000/s after 120 s, the mix took 345 µs with a p99 of 109 ms, and `odd-zone` took 307 µs. `string-ids` had 66% on time, `500-filters` 62% after 200 s, and `flat` 62% after 60 s. J answered 6,500 of 10,000 calls/s, at 154 µs.

## Open files kept the disk full

A replica that lacks room for a copy removes its blocks first. Their files were now still open, so the room never came: six runs of six of that test hung, each with 8 to 10 removed files open.
Closing them where files are removed would have to be repeated at every such place, so the node closes all of them every ten seconds. Six runs of six then passed. We calculate 20 ms to open them again, and did not time it.
