# One sorted run

## The problem

With stored sums, a window costs two records and an edge for each block that one of its ends cuts, and nothing for the blocks between. So the cost of a call is the *depth* of its table: how many blocks lie over a time.
Compaction sorted blocks apart only where four full ones lay 1.5 deep, which suited scans.

`merge_policy_bench` loads 200 blocks of a sixteenth of the usual size. Its stream then adds as many again, with the benchmark's late rows and corrections, and a scrub for every four blocks, whose rewrites are not counted.

## The options

Depth in full blocks, and how often a row was rewritten:

| Least blocks, and least depth | Late by a third of a block | Pieces that overtake | Three sources in turn | The stream |
|---|---|---|---|---|
| 4, 1.5 (before) | 1.35, 2.8 | 1.16, 3.2 | 1.96, 3.9 | 2.25, 9.3 |
| 2, 1.5 | 1.35, 2.8 | 1.14, 3.2 | 1.94, 4.0 | 2.01, 9.3 |
| 4, 1.2 | 1.00, 3.9 | 1.12, 3.3 | 1.96, 3.9 | 2.22, 10.3 |
| **2, 1.2** | 1.00, 3.9 | 1.01, 3.6 | 1.94, 4.0 | 1.83, 10.5 |
| 2, 1.1 | 1.00, 3.9 | 0.99, 3.7 | 1.00, 4.2 | 1.75, 11.4 |

Loads in order, side by side or in any order end at 1.00 to 1.02 under all five. The stream also leaves 1.6 blocks that are not full over a time.

Each rewrite of a full block also costs its sums and its key files, so we stopped at 1.2. The depth near 2 should be one block that spans the whole table, where one source ended and the next began, or where corrections have gathered.
To dissolve it, every block under it must be rewritten. The reader instead keeps such blocks decoded in the row cache, so that cutting them needs no read. That was not timed by itself.

We meant to fold corrections back into their blocks when the scrub rewrites those anyway, and did not build it. A block that only loses rows keeps its key files, through its `Origin`. One that gains rows would not, and a pass rewrites
about 84 blocks of a partition.

## Too many dead rows

Readers [copy dead rows](edges-and-dead-rows.md), up to a bound, and scan the blocks of the rest. A backfill would have left those scans for up to an hour, until the scrub came. Now the block with the most dead rows is rewritten while its table has
more than half a block's worth and more than one in 512. That block has then lost at least one row in 512, which bounds the rewriting for a correction, in tables of up to 134 M rows a partition. The benchmark's rates never reach this.
