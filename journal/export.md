# Getting a table out

A table could be read only one partition key at a time. An export must have every row once while rows change and leaders fail, in bounded memory, at 5 M rows/s, and must cost calls nothing.
All figures are from four cores of a machine that other work kept at a load of 70 to 130, so CPU a row says more than the rates do.

## How to go on after a failure

| Option | Verdict |
|---|---|
| A cursor on `order_by`, with no state on the nodes | An update can move a row across the cursor, so that it is missed or doubled |
| A cursor on the primary key | Exact, but blocks are not sorted by it. Each page would scan its whole partition |
| The holds of a backup | They outlast a failover, but need an admin and log entries, and hold every table. Replicas lay rows out differently, so a cursor would still not carry over |
| **The leader pins one version in memory; if the pin is lost, that partition starts again** | Built. A failure costs at most one partition for each job |

So a file has either the rows of one partition, or the ends of several that were read whole. The first kind can be removed, and the second keeps a small table from becoming 1,200 files.

## Who does the work

The node's floor is to read and send the stored bytes, about 18 a row. A page therefore has a block's columns as they are stored, and the command decodes them. Blocks with dead or filtered rows are encoded anew, so no erased value leaves a node.
Pages are read on the pool of the lowest priority, past the cache. `bench/export formats`, 18 M rows of the ledger, two runs:

| | The command's ns a row | The nodes' | DuckDB from its own table | Bytes a row; DuckDB's |
|---|---|---|---|---|
| Parquet | 423, 453 | 38, 54 | 456, 380 | 18.3; 17.9 |
| CSV | 369, 371 | 39, 52 | 1,047, 942 | 88; 86 |
| NDJSON | 446, 428 | 44, 53 | 869, 846 | 172; 174 |
| Parquet, half of the rows, which are encoded anew | 234, 214 | 118, 109 | | |

That was 5.3 and 4.1 M rows/s of Parquet with the three nodes on the same four cores. Text became cheap by spelling times and numbers straight into the output, in the function that `GET …/rows` now uses too; the old one was not timed.

In `bench/export calls`, a host on one core answered 2,000 calls/s of `history` over 40 M rows, and gave 0.7 to 0.8 M rows/s beside them. No call missed in three runs with exports or three without. The p99 was 49, 122 and 61 ms, against 170, 47 and 29.
Two earlier tries, with the `recent` mix on three nodes that shared the four cores with the command, showed nothing about peaks, since those nodes were overloaded without any export. There the command took cores from the scans, which run at a lower priority: goodput fell from 239 to 69 calls/s or less with four jobs. So it now lowers its own priority below theirs; that was not timed again.

## Parquet's encodings

Half of the command's time is zstd. Each line changes one thing, and gives the command's user time for the 18 M rows.

| Choice | Seconds | MB |
|---|---|---|
| **Plain numbers, dictionaries for strings, zstd 1** | 6.9, 7.0 | 334 |
| Snappy | 4.7 | 518 |
| Dictionaries for all columns, which is Arrow's default | 10.8 | 401 |
| Numbers not compressed | 3.1 | 819 |
| Deltas for numbers; and not compressed | 4.6; 3.9 | 343; 345 |
| No statistics; none for strings | 5.7; 5.7 | 334 |

Deltas would save a third. They were left out because an export exists to be read by anything, and that encoding is the one on which DuckDB and Arrow already disagree (see the end of `docs/loading.md`). Statistics stay since readers skip by them.

## An unfinished export

A manifest that is written last stops nobody who reads `*.parquet`, and S3 cannot rename a folder. So the first file is one that has the others' extension and no valid content. Its name must not start with `_`, which Spark and Arrow pass over.

## What went wrong

- A whole block that was older than a column got an empty column. Only the first test of a run saw it, since compaction then merged the block. `row_page_test` now has that case without timers.
- Debian's libpg-query prints no integer below 1 in its JSON, so `amount > -5` would have meant `> 0`. Such constants are read from the statement.

## A later run

`bench/export formats --size hour --nodes 3 --partitions 12`, once, on nine shared cores at a load of about 70: Parquet and CSV ran at 6.4 M rows/s, and NDJSON at 4.2. That ledger has only 4.6 M rows, so each took about a second. Calls at peak beside it were not measured.
