# First scans with strings, pairs and groups

## The problem

A new question has no slice and no [running tally](whole-tallies.md), so it reads its rows. Seven of eleven routes of `bench/questions` were then slower than DuckDB. On `rack`, the first top of each country
over 30 days took an ordinary host 1.4 s. The host with the busiest account took 4.6 s and was refused for the cap on CPU.

Figures are CPU times from a shared Xeon virtual machine at a load of 30 to 150 on 32 cores, with the data in memory. Each is one run, and two runs of one program differed by up to a half.
So only factors near two or more mean much. No idle machine was free to time both versions in turn.

## The roofline

A loop that only adds to cells, with the ledger's keys, gave these times in ns a row. A whole tally has two columns: its sum, and its count of entries.

| Keys | One column | Two | Two, fetched 32 rows ahead | 128 ahead | 128 ahead, and counts of one byte |
|---|---|---|---|---|---|
| 200,000 merchants | 2.0 | 4.6 | 4.0 | 3.7 | 3.5 |
| 2.1 M pairs of a country and a merchant | 4.1 | 9.8 | 7.3 | 5.4 | 5.0 |

Reading a row takes about 3 ns, and numbering its key is one more such miss. That makes about 9 ns a row by merchant. By pair it is 20, with the writing of a new key for every fifth row.
A block of payments has a distinct merchant for about every third row, and each is looked up as a string, for an estimated 25 ns. So that floor is about 15 ns.

## Options

| For | Option | Outcome |
|---|---|---|
| Pairs | Keep spelling each key in the guest, and make that and the hash quicker | Not built. It would serve any tuple, at an estimated 10 ns a row more than the next |
| | **An import that takes both parts. Each side is numbered, and a grid has a cell for each pair of numbers** | A key is spelled once and never hashed. Sparse pairs, longer tuples, optional parts and queries go the old way |
| | Keep each part's spelling, and copy two pieces for a new key | Built and removed. The copies missed the cache, for 15% of the scan. The batch that has the key is cached |
| Strings | A dictionary of a column for the whole node | Not built. It would have to be purged, and the first question would pay as before |
| | **Slots of four bytes in place of 16, and look-ups in steps over 128 keys** | The slots of 130,000 keys fit the second cache |
| Counts | One byte a key, which carries | 7% in the loop above. Not built |
| Distinct cards | Run `key` again only for the keys that moved | Not built. It has to keep old versions of rows, which an erasure must reach, and it loses where one key has most rows |
| | **Group by a block's codes, and keep its strings where they are** | Before, each page's strings were copied and each row's hashed three times |

## What each change gained

`rack`, first calls over 30 days, in ms on a middling host and on the busiest.

| After | By country | With half the rows | By country, 7 days | Lowest sums | Distinct accounts, 1 day |
|---|---|---|---|---|---|
| Nothing | 1,444; 4,624 and refused | 860; 3,876 | 429; 867 | 103; 317 | 60; 244 |
| Pairs by their parts | 833; 4,981 | 483; 2,928 | 184; 389 | 111; 479 | 58; 222 |
| `distinct()` by hashing in place of sorting, and the changes for strings | 991; 4,362 | 516; 2,377 | 205; 417 | 177; 589 | 45; 163 |
| Fetching ahead, spelling from the batch, and a scan on the busiest host | 708; 1,432 | 351; 695 | 156; 324 | 115; 282 | 46; 156 |

**A wrong guess:** that the busiest host scanned. It leads so few partitions that its month counted as a window for slices, which it made whole and then merged by their bytes. The column for 7 days lacks that effect.

10 M payments on three nodes, 3.3 M in the window, in ms over all nodes. Both versions ran the routes in this order, so only the first that reads a column decodes its strings.

| Route | Before | After | What differs for it |
|---|---|---|---|
| `mcc`, `series` | 87, 115 | 66, 109 | nothing, so this is the noise |
| `category` | 1,347 | 825 | the table of strings |
| `usd` | 319 | 117 | pairs |
| `top` | 441 | 224 | the table, and a worker keeps its tally between turns |
| `bottom`, `movers`, `rate` | 321, 284, 285 | 213, 134, 232 | the table |
| `per-country` | 768 | 381 | pairs and the table |
| `cards`, first and warm | 3,256 and 2,598 | 2,055 and 1,319 | grouping by codes, and what `top` has |
| `rate`, warm | 15.4 | 11.4 | sifting by vectors |

A later run with every change, at a load of 113, was worse: 1,033 for `category`, 162 for `usd`, 363 for `top`, 256 for `bottom`, 429 for `per-country`, and 2,086 and 1,450 for `cards`.
So neither fetching ahead nor hashing in `distinct()` showed a gain there. The guest's share of `cards` fell from 44% to about 30%.

## Beside DuckDB

One run each of `bench/questions --pause-s 0.1` under the default caps: 12 calls on three nodes and four cores, and 8 calls on 24 nodes and five cores. Every checked answer was equal.
These are wall times in ms, at a load of over 100. DuckDB took 1.4 to 7 times as long as on an idle machine, which flatters the warm calls.

| Route | Cold | Warm | DuckDB | 24 nodes: cold | Warm | DuckDB |
|---|---|---|---|---|---|---|
| `mcc` | 53 | 2.5 | 36 | 40 | 6.5 | 23 |
| `series` | 83 | 5.3 | 997 | 88 | 8.2 | 686 |
| `category` | 896 | 5.9 | 322 | 2,617 | 20.2 | 340 |
| `usd` | 93 | 3.6 | 286 | 88 | 8.6 | 249 |
| `top` | 256 | 3.2 | 317 | 182 | 5.7 | 153 |
| `bottom` | 310 | 4.9 | 610 | 139 | 18.0 | 163 |
| `movers` | 182 | 5.6 | 191 | 116 | 27.4 | 99 |
| `rate` | 218 | 10.7 | 332 | 250 | 80.7 | 222 |
| `per-country` | 677 | 6.0 | 289 | 348 | 17.2 | 267 |
| `cards` | 783 | 538.1 | 706 | 891 | 411.2 | 667 |
| `velocity` | 373 | 3.4 | 185 | 1,151 | 14.2 | 72 |
| `drill` | 167 | 4.4 | 22 | 197 | 15.9 | 20 |

On three nodes, ten routes are ten times as fast as DuckDB when warm. `drill` is five times as fast, and `cards` 1.3 times where the aim is twice. Six of the twelve are no slower when cold.
On 24 nodes only five and three routes meet those aims.

## Beside the peak

One host of one core had 30 M rows in one partition, as the busiest host of `rack` has: `bench/run product --size hot-share --ledger='--hours 724 --one-in 109' --mix desk --variant risky-merchants --rate 2000`.
The usual calls were all on time, but only 70% of K and 56% of L. The core was full, on a machine with a load of over 100. With 2.8 M rows everything was on time, on 0.29 cores.
We ran neither the old version there nor the new one on the whole rack, so these cannot be set against [its earlier figures](whole-tallies.md#on-an-idle-machine).

## What is missed

- A scan by pairs or by strings takes 65 ns a row or more, three to four times its floor. By pairs, 29% is the misses of the grid and the cells. Growing arrays and their fresh pages take 12%, and
  writing, checking, grouping and sifting the keys 8%.
- The busiest host still needs 1.4 s for a month by country, so such a first call is late.
- Distinct cards take about 400 ns a row. A quarter is gathering strings into chunks, which hold only some 500 of them.
- The first `velocity` and `drill` make their index, and the first `category` sends its labels round.
