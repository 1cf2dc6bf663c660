# The kernels of a scan

## The problem

Edges, the making of sums and every filter without sums are scans. They took 5 to 13 ns a row, where hand-written AVX2 that knows its function takes 0.5 to 1.5 on the same machine, without reading or checking anything.

The figures are from `scan_bench FOLDER 120 blocks`, `steps` and `scans`, on a shared AMD EPYC virtual machine with AVX2 and 512 KiB of second cache, at a load of 30 to 60 on 32 cores. The programs of one comparison ran in turn, three times, and
each figure is the least. The same program differed by up to 4% between comparisons. The files are in the page cache, and rows are counted before the filter.

## What each change gains by itself

Nanoseconds a row of whole blocks, read past the row cache. Each line is against the program before it.

| Change | Case | Before | After |
|---|---|---|---|
| Frames of up to 25 bits are unpacked by shuffles of bytes. Moving lanes between the halves of a vector is slow here, and 64-bit values had no vector code | summary; half pass | 3.90; 4.05 | 3.65; 3.63 |
| The heads of frames are fetched four ahead, into a list of a fixed size | merchants, half pass; 3% | 4.50; 2.73 | 4.01; 2.52 |
| A count by up to eight groups is one shift and one addition a row | summary | 3.65 | 3.37 |
| Selected values are compressed before they are widened | summary, half pass | 3.27 | 3.13 |
| A sparse mask is listed bit by bit, four to a word without a branch | summary, 3% pass | 2.04 | 1.87 |
| A page is decoded whole even if few rows pass, unless they are looked up in a dictionary | the same | 1.88 | 1.71 |

| In all | All pass | Half | 3% |
|---|---|---|---|
| Summary | 3.9 to 3.4 | 4.0 to 3.1 | 2.4 to 1.7 |
| Top of merchants | 4.6 to 4.2 | 4.5 to 3.9 | 2.8 to 2.0 |
| Top of accounts | 7.7 to 7.3 | 6.6 to 5.9 | 3.2 to 2.8 |

Nodes need AVX2 for guests anyway, but the new loops are chosen at run time like the others. Processors with AVX-512 keep their own loops, which we could not time.

**Long scans and the row cache.** Whole orders over 30 days, of which half the rows pass:

| ns a row, first and again | Summary | Accounts | Merchants |
|---|---|---|---|
| Before | 6.0, 2.4 | 8.7, 3.9 | 7.0, 3.3 |
| With the kernels above | 5.1, 2.2 | 8.0, 3.7 | 6.5, 2.9 |
| And whole blocks are not cached | 3.8, 3.1 | 6.3, 5.5 | 4.9, 3.9 |

That is a trade. A filter without sums is a first scan, and a large table's pages leave the cache before they are wanted again. So whole blocks pass the cache by where a partition's table is over an eighth of it, and smaller tables are cached as before.

**Edges** are bound by misses of the CPU's cache and by system calls, and the kernels gained them nothing that we could measure. Eight of 500 rows take 86 µs for a summary, a third of it in about 28 reads of 1.25 µs.
Finding a column's map was a chain of five misses. Fetching those of all columns together, and interpolating among the strips, took 2 to 10% off.

## What did not help

| Guess | Summary, all pass, against 3.57 |
|---|---|
| Reads of 60,000 rows overflow the second cache: 12,288; 28,672 | 3.72; 3.68 |
| Pages of 2,048 rows; of 8,192, with reads of 24,576 | 3.76; 3.63 |
| Chunks that fit the first cache: 1,024 rows; 512 | 3.95; 4.58 |

## What is left

Tops miss the target of 3.5 ns unless few rows pass. Numbering their keys and adding into cells take 40 to 50% of the time, waiting for tables that outgrow the second cache. The hand-written loop adds accounts up by their block's codes,
and hashes each only once a block. Here that would need the function to emit a cell's code for integers, as it does for strings. Of a summary's 3.4 ns, about 0.55 are the function, 0.35 reading and checking, and 1.2 adding up columns of 64 bits.
