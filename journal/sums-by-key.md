# Busy keys, and indexes

## The problem

A list's account has 26,000 rows in its window on average, because accounts are drawn by activity, and every one was read and added up on each call. A filter on a merchant scanned the window. Under
corrections, the scrub's rewritten blocks had key files made again and again.

Figures are from `scan_bench`: 120 days of four partitions (42 M rows), a replaced row every 1,200 orders, and the benchmark's menu of filters. They are single runs on a shared machine at a load of 50 to 120, and include
about 9 µs that an order without rows takes there, or 13 before instances stayed prepared.

| µs an order | The first second of 4,000 orders | The next ten | The twenty after |
|---|---|---|---|
| An account, before | 160 | 152 | 147 |
| Flat pages and kept sums | 121 | 49 | 38 |
| With the changes of [adding-up.md](adding-up.md) too | 237 | 51 | 33 |
| The same with string ids, before; after | 177; 290 | 171; 59 | 156; 38 |
| A merchant, no index | 21,000 | | |
| A merchant by its index, over all four partitions | 221 | 99 | 76 |

`keyed_bench` with the 100 busiest accounts in its lists went from 7,740 to 3,637 µs a call. Flat pages were not timed without the sums. The first second is no better than before, since it fills the sums.

## What to keep

| Option | Verdict |
|---|---|
| Prefix partials in the key files, as planned | A file would be made again for each function and filter, and a minimum does not subtract |
| A family of slices for each busy key | Thousands of families, each with its own upkeep |
| A sum for each key and block, ended by any dead row of that block | By calculation, a key and filter that come once a minute would find a fifth of their 90 blocks changed each time |
| **A sum for each span, named by that key's own dead rows** | Nothing is ever invalidated: a correction gives one key's span a new name |

A *span* is one key's rows in a run of a file or a block. A window's whole blocks are one span, and its cut block gives another from a multiple of 8,192 rows, so that it recurs while the window moves. A sum is kept as the few emits that add up to
the same, so it serves every kind of measure and needs no subtraction. It is made the second time that it is asked for, which keeps random filters and rare merchants out.

To name a span by its own dead rows, the node reads the key of each newly dead row, once. Beyond 1,024 in a block it hashes the block's whole set instead. The same list spares nearly every key the search for dead rows, which had been a quarter of delivery.

The sums are in memory only. They are named by the function's [digest](row-digest.md), so they outlast most deploys, but after a restart or a failover lists cost what they used to for a second or two.

## Pages that are read in place

Decoded pages took up to half of the row cache, and an index of 200,000 merchants would never fit. A page is now one frame for each column, so a key's rows are decoded where they lie, with no allocation and no cache but the operating
system's. Row numbers are absolute, for bisection, and few strings are numbered for the whole file. That costs 0.7 bytes a row: 6.9 against 6.2. An index with the summary's four columns takes 7.0, and 130 ns a row to make.

The profile of an account is now a sixth reads, most of it the kernel's copy of cold memory, and is otherwise spread over some twenty sources of rows. "A few microseconds a key" was missed by a factor of five or more.

## Files that were made again and again

The scrub rewrites each block that has a dead row, about one a second. Each left its key file, got an urgent file of its own, was joined twice, and was copied again when the old file was a quarter waste. A rewritten block now remembers its origin and
the rows that it dropped, so the old file serves it until the pass ends, and is then made once. That one time stays, because deleted rows must leave the disk.

## Indexes

An index is key files by another column, and shares all their code. The filter stays in force behind it, which settles nulls and the memory table. A file starts with row numbers alone, and gains the columns that calls read. Row numbers alone had
lost by a factor of ten for accounts ([long-lists.md](long-lists.md)), so they serve only until then.

On a host of one core with 44 M rows, class J held 5,000 calls/s with none late or wrong, at 178 µs a call. A partition had 4 to 9 files, and blocks that overlap after a bulk load, so a call visits dozens of sources, each through cold memory.
Reading pages took 21% of the host, finding where the window cuts a block 9%, and fetching ahead rows that an index never reads 5%. With pages of half the size for rare keys, the latest cuts remembered and no such fetching, a second run took 127 µs.
It had another seed and a third fewer rows a call, and `scan_bench` showed only 87 against 80, so the gain of those three is uncertain, and none was timed alone. A third run held 7,000 calls/s at 122 µs, with a p99 of 227 ms. The target of 10,000 calls/s needs fewer sources: one file for all of a partition's older blocks, or one for all partitions of a host.

## Locators

They had no names, so a restart lost them ([finding-rows.md](finding-rows.md)). To keep them needed two changes. The secret of hashes now derives from the cluster's, where it was random for each process. And they list dead rows too: a restart can go back to a checkpoint in which those
live, and a replayed replace would otherwise have stored its row twice. The gain after a restart was not timed. An old row still costs four or five small reads, which is 4 to 13 times a new row in bodies of 100.
