# Finding rows by primary key

Every write asks whether its key is stored. A random key had to pass the Bloom filter of every block, and any match, true or false, decoded and indexed the whole block.
At 33 M rows a partition has about 300 blocks, and they no longer fit the cache. Write ids are random keys too.

`find_bench` gives the CPU for a row in one partition, with compaction and without a log. Each figure is one run on a Zen 5 machine at a load average of 60 to 100, where runs differ by up to half.

| µs a row, with 1 GiB of cache | Rows | Filters and whole blocks (1076177) | Filters and pages | Locators and pages |
|---|---|---|---|---|
| New ascending keys, in writes of 500; 100; 1 | 32 M | 0.6; 0.8; 8.8 | | 1.1; 1.4; 10 |
| New random keys | 1 M | 1.0; 2.2; 5.6 | 1.0; 2.5; 5.5 | 1.4; 3.2; 7.9 |
| | 16 M | 7.3; 12; 56 | 27; 43; 77 | 2.8; 4.0; 14 |
| | 32 M | 16; 28; 119 | | 3.9; 5.0; 15 |
| Replace at any age, ascending keys, in writes of 100; 1 | 1 M | 4.2; 6.6 | | 12; 16 |
| | 32 M | 235; 256 | | 75; 89 |
| The same with random keys | 16 M | 15; 41 | 233; 309 | 54; 100 |
| | 32 M | 675; 713 | | 54; 46 |
| A keyed write of one row, up to 1 M; 2 M; 4 M writes | | 3.7; 7.9; 15.6 | | 5.2; 6.1; 7.2 |
| The cache that writes use, with random keys | 32 M | all of it | | 265 MiB |

The last column is from e266ef1, and the machine was busier then: new ascending keys, whose path has not changed, cost up to 1.9 times as much. A keyed write cost 9.1 µs at 8 M in that run, and 4.0, 4.3 and 4.9
for the three sizes in an earlier one. It still rises with each further locator, but no longer in proportion to the ids.

## Pages

A block's columns can be read by page, so the range of each page's keys is worked out once and cached. That is enough for ascending keys: an old one is in one of a few pages, and needs nothing new on disk.
For random keys it is worse than before, since every false match reads a whole column. The middle column above is today's code with `Locators::want` made to do nothing.

Reading the listed rows of a page one by one took 83 µs for a replace at 32 M rows. Decoding the page with vector code, and comparing with it, took that to 45-75. While blocks fitted the cache, the old way was quicker still. So writes
keep pages while the cache holds less than 128 MiB. A plain eighth of the cache was wrong: on a large machine, sending a wide file again then took 1.3 GB.

## Locators

| Design | For | Against |
|---|---|---|
| A hash index in each block (not built) | travels with the block | still one question for each block, a new block format, and 4 bytes a row for tables that need none |
| One table in memory for a partition (not built) | one cache miss | 1.6 GB for a node's 400 M rows |
| Sorted files of hashes that are merged as they grow | three or four small reads, from memory if there is room | 4 bytes a row of disk, and a row is rewritten about a dozen times |

An entry names 128 rows, not one, which makes it four bytes and not five; a page has to be read either way. With 64 MiB of cache, so that most look-ups read the file, new random keys took 5.3; 8.6; 25 µs at 16 M rows.

The files have no names. That spares a disk format, syncs and cleaning up, and costs making them again after a restart. They are made only for blocks that writes have found dear, so the ledger has none.

## Strips, and what a profile of a real node showed

`tallybench writes` times a host through HTTP, with 33 M rows a partition and one body at a time. A profile of it found five causes, and only the first had been expected.

| Cause | Change |
|---|---|
| A replace opened its block twice, and read about six pages of 4-30 KB | It opens the block once and reads strips of 512 rows. It tries the likeliest strip first, and first compares the column that differed last. Writes no longer keep pages |
| Each replace made its key file list all dead rows again, in a bitmap of 4 M rows | Only the changed block is listed, and only when a scan asks |
| A load leaves about a fifth of its blocks not full, between full ones. A block of corrections overlaps them all, and was merged with them into full blocks that spanned months. Eight of those made an ascending table build locators, at a quarter of the node's time | Such a block keeps its range |
| Locators took only full blocks, so every random key was also sought in that fifth | They take those too |
| A large write sought each key in dozens of small blocks that waited to be merged | The rows of such a block are sought in the write |

The host's CPU in µs a row, on a Zen 5 machine at a load average of 10 to 20. Each figure is one run, in turn with 50e48d5. Ascending keys are those of `share`.

| | Bulk, before | after | Bodies of 100, before | after | Bodies of 1, before | after |
|---|---|---|---|---|---|---|
| New ascending keys | 0.62 | 0.59 | 23, 17 | 7.7, 7.3 | 620, 500 | 620, 450 |
| New random keys | 3.5 | 1.6 | 8.7, 7.0 | 6.6, 6.3 | 750, 690 | 1,190, 840 |
| Replace, ascending keys | | | 123, 93 | 41, 48 | 950, 840 | 830, 980 |
| Replace, random keys | | | 84, 51 | 23, 24 | 710, 520 | 410, 440 |

New random keys in bodies of 1 come first after a restart, so their figure includes making the locators again, which now take in more blocks.

## What is missed

The target is twice the cost of an ascending key. A body of 100 rows for 1,200 partitions gives each about one row, and there a replace takes 0.7 to 2.2 times as much. With 25 to 100 old rows for one
partition it takes 3 to 6.5 times as much, and random keys in bulk take 2.7 times. What is left of a replace is one opening of a file, three or four reads, and a copy of the block's dead rows, which is up to 16 KiB.
Keeping files open would save about a seventh of it, and was not built, since a node has thousands and erasure relies on their being closed.

With random ids a row takes 23.0 bytes in blocks, 4.0 in locators and at least 2.1 in key files, against a target of 26. These were calculated and not built:

| Design | Saves, bytes a row | Against it |
|---|---|---|
| Locators with Elias-Fano coding, and entries that name 512 rows | 1.0 | slower to search and to merge, where bulk writes already miss their target |
| Filters of half the size | 1.1 | 20 times the false matches until locators are made, each of which reads a whole column |
| Locators that outlast a restart, and no filters in their blocks | 2.3 | a new disk format, and a lost locator would stop writes |

Only the first and last together reach 26, and only while no scan by key adds columns to the key files.

## Small writes on one core

At the rate of a host among 25, which is 800 rows and 40 replaces a second, the host of `share` used 0.18 of its core: 86 µs a row on the loop, 56 in the log, 44 in apply, 17 in
compaction and 23 for slices. The gateway's pacing already puts 2.4 rows into a sync, and most of the rest is the kernel waking threads, so that was left alone. The longest stall was the making of a key file,
which took some tenths of a second at a higher priority than scans. Files that no call needs are now made at the lowest. The effect on latency was not measured.
