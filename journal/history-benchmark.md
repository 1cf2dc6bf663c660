# A benchmark for long windows

**The problem.** Every window of the `recent` mix ends at the present and is a day long at most, which is the one shape that the caches
of dd4aff7 suit. The `history` mix and the `share`, `hot-share` and `month` ledgers were added so that a year can be measured.
[bench/README.md](../bench/README.md) defines them.

All figures here are single runs on a 32-core AMD EPYC (Zen 4) that other work kept at a load average of 25 to 130. The measured core was
pinned but not reserved, so CPU times are more reliable than rates and latencies.

## dd4aff7 on `share`

Each run is 60 s after a warm-up of 20 s. No checked answer was wrong. [history-dd4aff7.json](history-dd4aff7.json) has these runs and the whole curve.

| Offered, calls/s | On time | p50 | p99 | Host's cores | Host's CPU a call on time | Load average |
|---|---|---|---|---|---|---|
| 4 | 97.0% | 9 ms | 611 ms | 0.23 | 61 ms | 27 |
| 8 | 93.1% | 21 ms | 742 ms | 0.38 | 52 ms | 76 |
| 30 | 62.8% | 153 ms | 786 ms | 0.79 | 41 ms | 108 |
| 2,000 | 2.5% | 3 ms | 745 ms | 0.64 | 13 ms | 129 |

No rate holds, because one call for the top accounts of a year takes longer than the deadline. The host's CPU for one call, in
milliseconds, grows with the window. Each cell has a sliding window first and a window anywhere second.

| Route | Hour | Day | Week | 30 days | 90 days | Year |
|---|---|---|---|---|---|---|
| `summary` | 0.09; 1.8 | 0.26; 3.2 | 2.0; 8.1 | 8.8; 20 | 44; 52 | 176; 178 |
| `top-accounts` | 0.47; 3.5 | 2.2; 8.7 | 34; 31 | 80; 97 | 231; 312 | 1,454; 1,442 |
| `top-merchants` | 0.41; 3.2 | 1.2; 5.4 | 24; 15 | 35; 53 | 106; 132 | 584; 555 |
| `summary` of a list | 0.13; 1.5 | 0.14; 2.4 | 0.14; 4.3 | 0.27; 11 | 0.47; 17 | 284; 148 |

One call with a new threshold over 30 days took 85 ms for a summary, 154 ms for the top accounts and 58 ms for the top merchants.

Loading `share` ran at 2.7 M rows/s. The one partition of `hot-share` averaged 1.5 M rows/s over its first 130 M rows and about 0.3 M over
its last 100 M, while the load average rose from 10 to 100.

## The peers on `share`

One core, one client, 20 s a class, at a load average of 55 to 85. In each class, 100 answers of each peer equalled the oracle's. The core was 80-100%
theirs. ClickHouse is 26.7.2.1, from chDB 3.4.0. DuckDB is 1.5.1, the newest in conda-forge.

| Calls/s | Mix | E | F | G | H | I |
|---|---|---|---|---|---|---|
| ClickHouse | 118 | 619 | 170 | 43 | 326 | 71 |
| DuckDB | 222 | 1,080 | 274 | 68 | 1,040 | 112 |

They have no writes, no replacements and no limit on memory, and they know the menu of filters before they build their rollups. An empty list costs
them nothing, and that is 45% of class E on average. The steps below made them faster, and all are kept.

| Peer | Step | CPU a call |
|---|---|---|
| DuckDB | no late materialization, and no pruning pass over row groups | class H: 32 ms to 2 ms |
| DuckDB | adding up in an array (`perfect_ht_threshold`), for which the accounts get dense numbers | twelve months of merchants: 53 ms to 15 ms |
| DuckDB | a rollup table for each filter, since every scan tests every row group of its table | one run of minutes: 1.4 ms to 0.4 ms |
| DuckDB | a `UNION ALL` of ranges and not an `OR`, which reads the whole table | class F: about 680 ms to 10 ms |
| ClickHouse | `pread`, the cache of uncompressed blocks, one-level hash tables, smaller blocks and no profilers | class G: 47 ms to 24 ms; F: 9.9 ms to 7.2 ms |

Turning off ClickHouse's compiler, its plan optimizations or its analyzer gained nothing clear. Both peers also got rollups by week and
month, which make each window of class H one bucket. Tops have no rollups by hour or minute. By estimate an hour's 15,200 rows hold more than half as many
distinct keys, so those would save little.

## Choices

**The share is a part of the real distribution.** The older `--slice 100 --accounts 100000` draws a new, smaller Zipf, whose busiest account is
far too busy and whose lists are a hundred times too long. `share` takes every 300th rank of the real one. Starting at rank 66, these hold 1/300.0 of all
activity. The ranks of `hot-share` hold 1/111, and it is given 1/109 to make the 11 times of its definition.

**The long ledgers start at 13:37 on 30 January.** A year from 1 January would end on the boundary of every day, month and year, which
flatters aligned slices, and 30 days from then would hold no calendar month.

**A replacement belongs to a row number.** Every 20th new row brings one, so the two counters that bound what a call may see also cover the replacements, and the state file needs
only the stretches of rows that had them. A stream with its own clock would have needed a log of what was sent. The writer holds a replacement back until the
earlier writes of its row are acknowledged, so that their order is known.

**The oracle sweeps.** The old one held 28 bytes for each row in reach, or 92 GB for `month`. The new one regenerates 8 M rows at a time and shows them to
every question, summarising each span once for the filters that many calls share. A run on `share` is checked in 4 to 7 s on seven cores.

On `month`, with 10,000 answers a class and `--exact 100`, it takes 2,350 CPU-seconds and 5 GB, which is 75 s on 32 cores by calculation. That was timed against a server that gave empty answers.
With 150 tops in each of G, H and I it took 3,400 CPU-seconds, so H and I now compare only a tenth as many of the tops that match over 200 M rows.
Huge pages for the tallies gained nothing in a trial on 120 M rows.
