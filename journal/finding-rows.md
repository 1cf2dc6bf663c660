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

## What is missed

The target is twice the cost of an ascending key. Through a real node with one partition of 33 M rows, the node's CPU for a row was:

| µs a row | Bulk | Bodies of 100 | Bodies of 1 |
|---|---|---|---|
| New ascending keys | 1.5 | 14, 11 | 730, 680 |
| New random keys | 3.3 | 19, 20 | 550, 880 |
| Replace, ascending keys | | 85, 84 | 1,700, 1,710 |
| Replace, random keys | | 71, 105 | 1,130, 1,430 |

New random keys are within it, except in bulk, at 2.2 times. A replace takes 1.6 to 2.5 times as much alone, and 5 to 8 times in a body of 100: it opens a file and reads about six pages of 4-30 KB, since checksums cover no less, and it copies the block's dead rows and the table's list of blocks.
Where a table has key files, working out again which of their rows are dead took another 11% of the node's time. With random ids a row takes 23 bytes in blocks, 4 in locators and more in key files, which is over the target of 26.
