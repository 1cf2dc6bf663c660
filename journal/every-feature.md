# Every feature through every interface

The benchmarks of the main job say nothing of what else a user waits for. `bench/everyday` had timed loads, calls and backups on the table that they were tuned on, through one interface each and beside no peer.
It now takes the `desk` example's table (random UUIDs, string keys, an index and versions) and a table without a key that has long quoted texts. It compares the rows and every query's answer with DuckDB's.

## The table

This is one run of `bench/everyday --rows 2000 1000000` at b43fcaa9, in milliseconds: small; large. That commit has all fixes below but the last two.
Three nodes with three replicas of 120 partitions, the client and DuckDB had **three cores of an Intel Xeon virtual machine, which other tests shared**, and kept their files in memory, so syncs were free.
Single times differed up to twofold in a second run. Repeated calls and reads are medians of nine. DuckDB keeps one copy and has no key. The peer of a backup is `cp`, and that of a grown file is `cksum`.
The service that is built and deployed is the template, and then `desk`. Its nodes had two cores each, so they compiled on one. An empty cell was not timed, mostly because the interface lacks the feature: HTTP has purges, drops and archives too, which the commands only pass on.

| Operation | HTTP | Command | Python | Peer or floor |
|---|---|---|---|---|
| Start a new cluster | | 560; 219 | | |
| Load csv | | 43; 8,247 | | 295; 4,896 |
| Load a reference table, a 20th | | 50; 175 | | 10; 95 |
| Load the same file again | | 62; 4,595 | | |
| Propose a schema | | 40; 1,023 | | 457; 3,921 |
| Load csv.gz | | 73; 11,292 | | 293; 5,130 |
| Drop a full table | | 126; 127 | | 1.0; 2.0 |
| Load csv.zst | | 123; 8,833 | | 291; 5,274 |
| Load ndjson | | 67; 6,511 | | 36; 3,707 |
| Load json | | 56; 8,611 | | 85; 5,851 |
| Load parquet | | 177; 8,664 | | 17; 2,725 |
| Load a folder of small Parquet files | | 125; 14,782 | | 8.2; 4,379 |
| Load csv without a key | | 59; 7,731 | | 117; 2,299 |
| Load it again with one more line | | 56; 170 | | 1.8; 84 |
| Delete that source | | 199; 1,259 | | |
| Load a folder of small files | | 88; 8,732 | | 96; 12,657 |
| List the sources | 5.2; 5.8 | 44; 46 | | |
| Follow that folder | | 148; 8,624 | | |
| Call `top`, first | 13; 100 | | | |
| Call `top` | 1.2; 1.7 | 43; 42 | 1.7; 2.1 | 3.5; 63 |
| Call `rate`, first | 4.5; 54 | | | |
| Call `rate` | 1.4; 5.8 | 31; 47 | 1.7; 7.1 | 1.6; 76 |
| Call `cards`, first | 5.3; 227 | | | |
| Call `cards` | 2.7; 136 | 38; 201 | 4.0; 93 | 4.5; 105 |
| Call `drill`, first | 7.3; 43 | | | |
| Call `drill` | 3.5; 3.7 | 40; 40 | 1.9; 4.3 | 3.0; 12 |
| Call `category`, first | 11; 99 | | | |
| Call `category` | 2.0; 2.6 | 43; 40 | 2.3; 3.0 | 3.2; 64 |
| Change a label, and call `category` | 4.9; 34 | | | |
| Query a count, first | 2.8; 3.1 | | | |
| Query a count | 2.0; 1.4 | 43; 36 | 1.4; 1.5 | 0.6; 1.1 |
| Query 15 groups, first | 3.8; 53 | | | |
| Query 15 groups | 1.4; 2.2 | 41; 37 | 1.7; 1.7 | 1.6; 21 |
| Query a top, first | 3.8; 32 | | | |
| Query a top | 1.5; 2.0 | 47; 44 | 2.7; 2.0 | 2.5; 51 |
| Query `like`, first | 3.3; 32 | | | |
| Query `like` | 2.0; 1.6 | 42; 37 | 1.5; 1.7 | 1.6; 18 |
| Query a distinct count, first | 5.0; 71 | | | |
| Query a distinct count | 3.1; 1.8 | 48; 39 | 2.3; 1.9 | 2.7; 18 |
| Query a group for each card, first | 4.9; 61 | | | |
| Query a group for each card | 1.9; 33 | 44; 80 | 2.1; 68 | 1.9; 112 |
| Export parquet | | 285; 981 | | 13; 1,208 |
| Export csv | | 97; 567 | | 6.3; 849 |
| Export ndjson | | 77; 791 | | 13; 837 |
| Insert one row | 1.6; 2.6 | 56; 46 | 1.5; 1.8 | 7.3; 5.6 |
| Update one row | 1.4; 1.9 | 52; 59 | 1.8; 5.5 | 6.5; 26 |
| Replace one row | 1.3; 1.4 | 40; 47 | 1.4; 2.1 | 5.4; 35 |
| Delete one row | 1.3; 1.9 | 49; 44 | 1.6; 2.2 | 4.6; 28 |
| Insert a 20th | 3.5; 198 | 40; 266 | 6.6; 546 | 26; 711 |
| Update a 20th | 3.4; 233 | 39; 262 | 3.4; 455 | 5.7; 307 |
| Replace a 20th | 4.0; 220 | 45; 308 | 3.5; 551 | 19; 432 |
| Delete a 20th | 4.7; 124 | 52; 185 | 8.4; 157 | 12; 110 |
| Read one key | 5.2; 5.3 | 37; 48 | 5.2; 5.2 | 2.9; 32 |
| Delete one key | 2.6; 4.0 | 55; 38 | 2.8; 3.9 | 2.0; 17 |
| Purge | | 638; 3,675 | | |
| Test, with empty caches | | 29,943; 39,103 | | |
| Test after an edit | | 10,324; 18,614 | | |
| Test again | | 1,408; 565 | | |
| Build after that | | 3,792; 13,448 | | |
| Build after an edit | | 5,039; 10,529 | | |
| Deploy | 15,736; 9,286 | 14,373; 8,639 | 24,666; 9,053 | |
| Roll back | 48; 36 | 106; 83 | | |
| Nothing: `/healthz`, `--version`, `true` | 0.4; 0.2 | 61; 29 | | 2.3; 3.6 |
| Status | 8.9; 2.3 | 59; 36 | | |
| Metrics | 3.0; 0.7 | | | |
| Create a table | 42; 40 | 107; 81 | 55; 40 | |
| List tables | 8.4; 5.8 | 62; 33 | | |
| Create a token | 24; 17 | 85; 51 | | |
| Revoke a token | 24; 16 | 116; 58 | | |
| Back up | | 754; 1,001 | | 28; 106 |
| Start an archive | | 1,372; 1,721 | | |
| Stop it | | 1,003; 1,090 | | |
| Stop the cluster | | 681; 699 | | |
| Start it again | | 844; 795 | | |
| Check the backup | | 82; 94 | | |
| Restore the backup | | 21,482; 9,980 | | |
| Restore the archive | | 10,118; 10,711 | | |

One more run, on idle time of all cores, had larger inputs for the small operations.

| Operation | HTTP | Command | Python | DuckDB from Python |
|---|---|---|---|---|
| Read a key of 50,000 rows | 117 | 799 | 647 | 510 |
| Beside 900 tables, principals and tokens: status | 14 | 48 | | |
| Create a table | 140 | 212 | 173 | |
| List the tables | 25 | 73 | | |
| Create; revoke a token | 33; 37 | 73; 66 | | |

## The gaps that were closed

| Gap | Cause | Change | Before; after |
|---|---|---|---|
| 250 Parquet files of 1,000 rows. DuckDB takes 0.3 s | Each file started the converter four times, and its 132 libraries take 45 ms to load | One process does many jobs, which come over a socket with their files | 69 s; 5.7 and 6.3 s |
| A file of 210 MB with one more line | All old rows were parsed again | [Reading from the end](sources.md) | 3.1 s; 0.17 s |
| A deploy of `risk` to a node of 16 cores | One compiler, of which only the last step had four threads | Four to eight parts, as `tallyhost test` had | 8.3, 8.2, 7.6 s; 3.7, 3.5, 2.5 s. That includes a module with 23% less code |
| An edit, and the first `build` after a `test` | | [Less code for each service](quick-tests.md#what-no-service-needs-for-itself) | |
| A folder of small files | A file of one piece is checked by one thread | Four files at once | Parquet: 5.7, 4.6, 5.3 s; 3.9, 4.1, 2.0 s. CSV: 4.0, 3.4, 4.5 s; 3.2, 2.9, **9.2** s. All at a load of 100 |
| `table rows` of a large key | It built a tree of the whole answer to read one flag | It parses the head alone | not timed again |

The first version of the benchmark missed the worst gap, since it had many small files only as CSV. One Parquet file of 2,000 rows took 280 ms against 58 as CSV, which looked like a small fixed cost, and was one for each file.

Compiling in parts costs 40% more CPU (12.3 s against 9.0 for `risk`), so a node with fewer than four cores still uses one compiler. So does a module with much data, which each part would repeat. We thought of giving the parts niceness 19, so that together they would weigh what one compiler does.
But on a full machine the longest part alone would then take longer than the whole did. Instead there are four parts, as many as the one compiler had threads, or half of the cores up to eight. What that costs the calls of a large node at its peak was not measured.

## The gaps that are left

| Gap | Where the time goes | Why it stays |
|---|---|---|
| Any command takes 20 ms of CPU to start, where a request takes 1.5 | Loading libcurl and what it needs: 6 ms. Highway times its clock when it is loaded: 5 ms. RocksDB: 5 ms | A second program for the light commands would save most of it. No person notices, and scripts that loop have HTTP and Python |
| A load takes two to three times DuckDB's CPU | Three replicas, a key, an index, and a pass that checks all files first | That is about DuckDB's cost for each copy |
| Parquet takes half as much CPU again as CSV, and a folder of small ones is still ten times DuckDB's | It is spelled as JSON twice and parsed twice. Each file is also a write to every partition | One reader decides what every value means |
| Python's `insert` takes up to 2.8 times as long as the same rows in CSV | 6.7 µs a row in the encoder, of which `json.dumps` with `default=str` takes 5.2 | The client needs only the standard library |
| A restore of 1 M rows takes 10 s, nine of them in the compiler | Each listed version is compiled in turn, after the rows | With many rows it matters little, and it gains what a deploy does |
| Reads of one key in a row take 5.1 ms each, and a lone one 1.3 | Probably the 5 ms between two of a node's checks of its catalog | Reads that come together share a check |
| The first `tallyhost test` takes 30 s of CPU | The SDK's own object has 12,700 functions, and takes 15 to 19 s | It is made once for each release |
| A purge takes 3.7 s | Three replicas write their blocks again | Half of that is the encoder, with no peak in its profile |
