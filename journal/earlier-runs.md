# Earlier runs on one machine

These were the published figures up to 0.8.0. Those that name no commit are from b4b186c or earlier, also where a table says "now", except from [the slices of 0.8.0](#with-the-slices-of-080) on. The present ones are in
[docs/performance.md](../docs/performance.md). No run here had a wrong answer; [one void run](void-run.md) had 26 wrong sums.

## Long windows

![A host's CPU for one call against the window, at dd4aff7 and now](history.svg)

The plot is `bench/run curve` on `share`: one core with one host's part of a year, 133 M rows. It is one run for each release ([before](history-dd4aff7.json), [after](history.json)), and leaves out the first making of
slices. The earlier run was on a 32-core machine at a load average near 100. All the present figures of this section are from one core of an 8-core virtual machine (AMD EPYC Zen 5), whose speed varies by up to a factor of two.

| Host's CPU for a lone call, ms: now (dd4aff7) | Last hour | Last day | Last 30 days | Last year | A day anywhere | 30 days anywhere |
|---|---|---|---|---|---|---|
| `summary` | 0.2 (0.09) | 0.4 (0.3) | 0.5 (8.8) | 0.3 (176) | 2.5 (3.2) | 2.5 (20) |
| `top-accounts` | 0.1 (0.5) | 0.1 (2.2) | 0.8 (80) | 0.2 (1,454) | 5.5 (8.7) | 2.6 (97) |
| `top-merchants` | 0.3 (0.4) | 0.2 (1.2) | 0.2 (35) | 0.2 (584) | 4.6 (5.4) | 4.6 (53) |
| `summary` of a list | 0.2 (0.1) | 0.2 (0.1) | 0.8 (0.3) | 2.8 (284) | 0.3 (2.4) | 0.4 (11) |

A year costs about what an hour costs, except for lists. The first call with a new threshold over 30 days takes 59, 68 and 55 ms for the three routes, against 85, 154 and 58.

The next runs are of the `history` mix, each after a restart, with new filters and no slices. **`share` held 2,000 calls/s, and `hot-share` did not.** On a busier machine, 0.4.0 had only 75-81% of them on time on `share`, against 85-96% for b4b186c.

| Ledger | Offered for 60 s, calls/s | Warm-up | On time | p50, ms | p99, ms | Host's CPU a call, ms |
|---|---|---|---|---|---|---|
| `share`, three runs | 2,000 | 60 s | 100%; 99.999%; 100% | 2.9-3.6 | 20-34 | 0.32-0.36 |
| `share` | 2,600 | 110 s | 97.9% | 8.6 | 606 | 0.35 |
| `hot-share` | 1,000 | 240 s | 99.3% | 10 | 369 | 0.97 |
| `hot-share` | 2,000 | 300 s | 85.4% | 17 | 579 | 0.57 |
| `share` at dd4aff7, on the busy machine | 8 | 20 s | 93.1% | 21 | 742 | 52 |

A warm-up of 60 s is only just enough. Straight after a bulk load, when the host also makes its key files, one run had 100% on time and another 98.1%. [The journal](one-pass.md#the-timed-runs) has every run and its commit.

| Calls/s on one core | Mix | E | F | G | H | I |
|---|---|---|---|---|---|---|
| Tallyhost | 2,000 | 20,636¹ | 18,760¹ | 3,084¹ | 2,500 | 400 |
| ClickHouse 26.7.2.1 with rollups | 118 | 619 | 170 | 43 | 326 | 71 |
| DuckDB 1.5.1 with rollups | 222 | 1,080 | 274 | 68 | 1,040 | 112 |
| Over the better peer | 9.0x, **missed** | 19x | 68x | 45x | 2.4x | 3.6x |

¹ Measured at release 50e48d5, and held for 15 s.

The targets are 10x on the mix and 2x in each class. The mix, H and I are rates that were offered and held, and not the outcome of a search: H and I for 30 s, after 100 s of warm-up. **The comparison favours Tallyhost in two ways:** [the peers ran](history-benchmark.md#the-peers-on-share) on the busy machine, and Tallyhost's gateway has four more cores, of which
the mix uses 1.2. The peers have no writes, no replacements and no limit on memory.

Key files add about 7 bytes a row to the risk service's table, and an index of merchants as much again.

## The `recent` mix

Against dd4aff7, three runs in turn on a 32-core machine, with 12 nodes and `day`. Goodput was held for 8 s.

| | dd4aff7 | Now |
|---|---|---|
| Goodput, calls/s (ffca13c) | 6,608; 5,557; 6,060 | 7,207; 8,724; 8,000 |
| On time a second, of 22,000 calls/s with instant retries for 10 s (a8966a8) | 694; 2,227; 6,247 | 2,669; 2,930; 6,624 |
| The worst second of that | 1; 173; 3,078 | 1,294; 102; 3,867 |

The medians differ by 32%, but that is no proof of a gain: dd4aff7 waited longer for the machine's CPU in these runs, and [has reached 7,930](one-pass.md#the-timed-runs) in others. In the storm's first two pairs of runs the machine was short of CPU, so only the third is comparable. The storm was not repeated on one machine with the present admission;
[The last section](#overload-on-separate-machines) has that on separate machines.

**The rest of this page was measured before slices and the present admission.** Unless a line says otherwise: commit f4f4010, with 12 nodes, 1,200 partitions, 3 replicas and `day` (109 M rows) on 28 cores of an otherwise idle
32-core AMD EPYC (Zen 3) virtual machine. The ledger was not tuned on (`--ledger-seed 52361`), and 20,000 rows/s are being written.
A commit in brackets is an earlier one, whose figure was not taken again. Each figure is one run, and short runs differ by 10% or more.

**Goodput is 6,930 calls/s**, held for 60 s. *Peak* is 2,000 calls/s. A call matches 1.3 M rows on average. CPU is that of all nodes,
with writes and compaction.

| Run | Calls/s | p50, ms | p99, ms | p99.9, ms | CPU a call, ms | Write p99, ms |
|---|---|---|---|---|---|---|
| Goodput, 60 s | 6,930 | 53 | 155 | 188 | 3.4 | 56 |
| Peak, 600 s, on Zen 5 with the default seed (0902f05) | 2,000 | 13 | 19 | 27 | 6.2 | 10 |
| Goodput, 8 s, on skews that were not tuned on¹ (d9b01fe) | 3,668 | 22 | 61 | 94 | 5.9 | 25 |

¹ `--ledger-seed 7731 --account-skew 0.5 --merchant-skew 0.8 --late-share 0.05`

That is **[11 times the first version](baseline-comparison.md)** in holds of 8 s: the medians of three runs in turn, on the default seed,
are 8,372 and 735 calls/s.

## Each class, and the peers

All on one machine. Tallyhost's figure is goodput held for 8 s, after probes that rise by half at a time. A peer's is a closed loop of 3 s without
writes or replication. `--caches off` stops calls from building on each other's work. [The commands, and every probe and hold](class-comparison.md), are recorded.

| Calls/s | Mix | A | B | C | D | A with whales |
|---|---|---|---|---|---|---|
| **Tallyhost** | **7,640** | **10,830** | **12,058** | **6,863** | **4,841** | **3,395** |
| Tallyhost, caches off | 1,749 | 8,860 | 1,925 | 615 | 410 | 3,743 |
| Tarantool 2.6.0 | 170 | 2,339 | 164 | 51 | 59 | 56 |
| ClickHouse 18.16.1 | 158 | 282 | 199 | 43 | 85 | 186 |
| DuckDB 1.5.1, one process | 228 | 228 | 553 | 87 | 180 | 150 |
| Over the best distributed peer | 45x | 4.6x | 61x | 135x | 57x | 18x |
| The same, caches off | 10x | 3.8x | 9.7x | 12x | 4.8x | 20x |
| Over the best of all | 34x | 4.6x | 22x | 79x | 27x | 18x |
| The same, caches off | 7.7x | 3.8x | 3.5x | 7.1x | 2.3x | 20x |

| p50, p99 at that rate, ms | Mix | A | B | C | D | A with whales |
|---|---|---|---|---|---|---|
| Tallyhost | 103, 219 | 79, 223 | 159, 282 | 144, 285 | 102, 232 | 80, 151 |
| Tallyhost, caches off | 186, 475 | 44, 133 | 124, 220 | 75, 148 | 46, 124 | 61, 145 |
| Tarantool | 330, 541 | 48, 66 | 687, 773 | 283, 387 | 249, 368 | 245, 308 |
| ClickHouse | 85, 625 | 93, 207 | 270, 501 | 151, 391 | 176, 315 | 296, 606 |
| DuckDB | 74, 627 | 30, 589 | 51, 652 | 70, 329 | 145, 389 | 42, 736 |

| CPU a call, ms | Mix | A | B | C | D | A with whales |
|---|---|---|---|---|---|---|
| Tallyhost, with its writes | 3.0 | 2.1 | 1.9 | 3.5 | 4.8 | 7.0 |
| Tallyhost, caches off | 15 | 2.6 | 14 | 40 | 55 | 6.4 |
| Tarantool | 135 | 9.3 | 134 | 433 | 366 | 70 |
| ClickHouse | 173 | 98 | 139 | 595 | 316 | 148 |
| DuckDB | 100 | 115 | 45 | 314 | 148 | 178 |
| The floor of a scan | 3.2 | 0.8 | 3.6 | 9.4 | 11 | |
| Caches off, over the floor | 4.6x | 3.2x | 3.8x | 4.3x | 5.0x | |

The floor is 3 M rows times the best cost of a row: 0.45 ns to [stream it](scan-speed.md), and in the guest
[0.76 ns for B](order-cost.md) and [2.7 or 3.2 ns for C and D](partials.md). A has about 0.15 M rows and 2 µs for each of about 280
partitions. The floor omits messages, writes and stored results, and its costs are from single threads on the faster Zen 5. With the
caches, B, C and D cost less than the floor, because a call does not read most of its rows.

- **Short holds give more than long ones**: about a tenth more for the mix.
- The caches give little for A and nothing for whales. Each run draws its own lists.
- With the caches off, D is 30% below its figure at d9b01fe on another machine and seed. The cause is not known.
- Writes exceeded 50 ms at p99 in six of the twelve holds, with 55 to 136 ms.

## Targets

Faults are from `bench/scenarios` on Zen 5. In those without a commit, other work took one to six of the machine's cores, except where stated.

| Target | Result | |
|---|---|---|
| 2,000 calls/s at p99 ≤ 100 ms | see the first table; 18 ms during the three deploys below | met |
| 10x the best distributed peer | 41x over 60 s; 10x over 8 s with the caches off | met |
| 2x the best peer in each class | 4.6x to 79x; from 2.3x with the caches off | met |
| Idle: 10 ms for all partitions, 3 ms for 50 accounts | 4.0 and 3.1 ms at the median | the second is **missed**, narrowly |
| 20 kills at peak: no miss | none of 483,882 calls, and the slowest took 282 ms (b86924b). Two runs [on a busy machine](class-comparison.md#on-a-shared-machine) missed 9,516 and 1,582 | met on a quiet machine |
| A pause: 99.9% of that minute on time, recovered within 1 s | no miss, and normal after 0.6 s; the slowest call took 662 ms | met |
| Ten minutes at peak without an election | no election, hand-over or miss (0902f05) | met |
| A rolling restart at peak | none of 292,047 calls missed (3b720f5) | met |
| Three deploys at peak: no miss, live in 10 s | no miss; live after 2.9 to 3.3 s | met |
| 20 shards of 100 ms on four cores, inside 800 ms | p50 508 ms, at most 605 ms (ff576ff) | met |
| A partition at 15x the mean | no miss at 1,400 calls/s on four hours of ledger; p99 52 ms (ff576ff) | met |
| Exact top of a million merchants, 40% refunds | Zipf: 26 ms and 27 KiB a call; flat: 61 ms and 231 KiB (ff576ff) | met |
| Writes at p99 ≤ 50 ms; a load of 2 M rows/s | see the first table, and below | met at peak; **missed** at the goodput |
| 24 bytes a row on disk | [17.5 in blocks](row-layout.md); 18.2 on [a full-size node](earlier-fleets.md#a-full-size-node) with its log and results | met |
| An idle node within 40 MB | [28 MiB](transport.md), before the relays and table copies | met |

Between nodes, a call moves 15 KiB in class A, 13 KiB in B, 16 KiB in C and 33 KiB in D.

**Nodes need their cores.** While other work took about 25 of the 32, the cluster [missed 0.5% of calls at peak](class-comparison.md#on-a-shared-machine),
and two thirds in the 10 s after a restart.

**Cold caches.** The runs above follow a few seconds of warm-up. Straight after a bulk load, 6.5% of 200 calls/s missed in the first 5 s, and 11% of 2,000 on Zen 5.
A restarted node [reads its hot blocks in](balance.md#cold-starts) before it is ready. Offered the peak as it restarted, the cluster missed none of 19,860 calls.

## Everything else

| One call on an idle cluster | p50, ms | p99, ms |
|---|---|---|
| `summary` of 50 accounts | 3.1 | 3.9 |
| `summary` of all 1,200 partitions, over a minute | 3.5 | 5.1 |
| The same, over 30-90 minutes | 4.0 | 7.2 |
| `top-accounts` | 4.9 | 11 |
| `top-merchants` | 4.8 | 12 |
| `velocity` | 15 | 26 |
| A replayed key | 0.7 | 0.9 |

| Operation, on Zen 5 | Figure |
|---|---|
| `cluster up`, new (0902f05) | 0.4 s; 0.8 s with TLS |
| `cluster up` again, with `day` (0902f05, which did not read hot blocks in) | 1.7 to 2.1 s |
| A killed node's start, until it leads its partitions again | 6.1 s, of which `steady_after` is 5 |
| Bulk load of `day` | 9.3 M rows/s; with TLS, 4.9 M (0902f05) |

### Updates

One run of `bench/updates.py`: one client changes the status of random rows among 4 M, which have nine columns and UUIDs for keys, in CSV through HTTP. Three nodes with
24 partitions shared 20 cores of an AMD EPYC machine that other work kept at a load of about 10. At a higher load, all times were up to twice these.

| Rows of a body | Replace, median | Update | With `version_by`: replace | Update |
|---|---|---|---|---|
| 1 | 2.2 ms | 2.2 ms | 1.9 ms | 2.0 ms |
| 100 | 9.8 ms | 10.9 ms | 10.9 ms | 11.0 ms |
| 50,000 | 168 ms | 192 ms | 143 ms | 215 ms |

An update sends fewer bytes, but reads every column of the rows that it changes.

### Commands and the other examples

One run of `bench/everyday` at de05bf9. Three nodes with 120 partitions **and the client shared two cores** of a Zen 5 machine
that other work kept at a load of 50 to 85. Runs differ by up to a third, and times of a few milliseconds by more. CPU is that of the
client and all nodes. The largest node's peak was 147 MiB in the small run and 463 MiB in the large one.

| Operation | 400,000 rows a table | 4 M rows | CPU at 4 M | The command's peak at 4 M |
|---|---|---|---|---|
| `load`: CSV | 0.50 s | 3.7 s | 7.3 s | 166 MiB |
| gzip; zstd | 0.40; 0.32 s | 5.5; 4.8 s | 11; 9.5 s | 170 MiB |
| NDJSON; a JSON array; Parquet | 0.57; 0.46; 0.69 s | 5.6; 7.5; 7.5 s | 11; 15; 15 s | 168 MiB |
| The same CSV again; with `--on-conflict=replace` | 0.46; 0.39 s | 3.5; 3.9 s | 7.0; 6.3 s | 166; 72 MiB |
| `table rows`, a 40th of the rows under one key | 58 ms | 304 ms | 0.28 s | 99 MiB |
| `table delete` of a 40th: `--key`; `--rows` | 24; 33 ms | 25; 120 ms | 0.02; 0.16 s | 30 MiB |
| Python, a 40th: `insert`; `rows` | 26; 27 ms | 228; 252 ms | 0.26; 0.30 s | |
| Python, `insert` of 100 rows | 4 ms | 12 ms | 8 ms | |
| `backup` | 1.0 s | 1.6 s | 1.9 s | 43 MiB |
| `restore`, most of it compiling three services | 10 s | 16 s | 21 s | 66 MiB |
| `cluster up`: new; again | 0.2; 1.0 s | 0.3; 3.1 s | 0.2; 5.9 s | 27 MiB |
| `status`; `call payments/spend` | 24; 26 ms | 25; 22 ms | 24; 28 ms | 27 MiB |

A load keeps its rate as the table grows, and its memory stops growing at eight pieces in flight. A restart replays the log, which
`log_keep_bytes` bounds.

| A call over all rows, from Python: the first; the median of nine more | 400,000 rows, ms | 4 M rows, ms |
|---|---|---|
| `payments/spend` | 15; 2 | 57; 2 |
| `payments/percentile` | 3; 3 | 8; 8 |
| `payments/exposure`, a join | 14; 13 | 167; 74 |
| `payments/favourite-merchants` | 16; 15 | 61; 25 |
| `sensors/sites` | 20; 15 | 221; 145 |
| `sensors/outages` | 19; 16 | 107; 113 |
| `sensors/devices/…/days`, of one device | 4; 7 | 3; 2 |

| For any of the three example services | Time |
|---|---|
| `build` | 7.7 to 10 s, in 330 MiB |
| `deploy`; of the same file again | 3.7 to 4.3 s, nearly all compiling; 45 ms |
| `test` of `sensors`; of the same source again | 11 s; 0.2 to 0.3 s |

## Overload on separate machines

The runs are of the `recent` mix on `day`, with 52 one-core hosts behind relays, three gateways of four cores, four drivers and 20,000 rows/s of writes
([`bench/machines.py`](../bench/README.md#separate-machines), with `--start-at`). The machines are virtual (AMD EPYC Zen 5). **Their speeds vary by up to a factor of two**, from
machine to machine and from second to second, and their network is a tunnel that uses their own cores. No checked answer was wrong; those of dd4aff7 were not checked.

For 60 s, 4,000 calls/s were all on time at 2b0a2c2. At 1408c7e only 90% were, as [one machine slowed down](admission.md#stalls-on-separate-machines), and 99.6% of 3,000. No higher rate was held.
dd4aff7 had 4,000 on time for 30 s with less latency (a median of 62 ms against 81), so its goodput is probably higher. Shares below are of 4,000.

Each storm lasts 10 s, between seconds of 2,000 calls/s. A cell has three runs at 1408c7e, and after the semicolon the runs at 2b0a2c2.

| Offered | On time, % (target 90) | Worst second, % (70) | Refusals' p99, ms (100) | dd4aff7, one run: the same three |
|---|---|---|---|---|
| 1.5x | 84, 100, 89; 110, 96 | 55, 70, 56; 72, 70 | 574, 566, 802; 802, 560 | 126%, 21%, 813 ms |
| 1.5x, instant retries | 111, 96, 78; 102 | 59, 71, 40; 51 | 38, 803, 801; 799 | not run |
| 3x | 95, 100, 93; 97, 90 | 75, 65, 73; 66, 75 | 26, 13, 15; 574, 553 | 62%, 6%, 833 ms |
| 3x, instant retries | 94, 92, 87; 91 | 47, 58, 55; 68 | 43, 50, 40; 31 | 63%, 21%, 834 ms |
| 10x | 114, 72, 96; 101 | 91, 32, 70; 69 | 40, 33, 23; 21 | 34%, 2%, 921 ms |
| 10x, instant retries | 34, 49, 28 | 17, 23, 6 | 1,586, 1,063, 1,345 | not run |

**No row meets every target in three runs of three.** A refusal is late when a call has waited in line, or was admitted and missed its deadline; at 1.5x a few hundred such calls are over 1% of the refusals.
Except in the last row, the p99 of writes was at most 104 ms, and the last miss came at most 0.7 s after the storm.

Spikes from 2,000 to 6,000 calls/s, for half a second in every five, had 273, 0 and 0 of 50,000 calls refused at 1408c7e, and 0, 343 and 117 at 2b0a2c2. dd4aff7 missed 319. The target is none.

- Every call of a retry storm keeps a connection until its deadline. At 10x that is 29,000, and these gateways' limit on open files allowed 30,000. Their tunnels were full too.
  At 1408c7e, 24,000 calls/s with retries kept 79%, and 30,000 kept 44%.
- Pausing one of those hosts for 3 s at 2,000 calls/s missed 4,060, 2,700 and 2,110 calls, against a target of 120. The cluster had restarted under a minute before. Two or three
  other hosts were full for 2 s each time, probably as they took over its partitions with cold caches.

## Long windows on 50 machines

50 one-core hosts and two gateways of eight cores held a sixth of `month` (`--one-in 6`): 550 M rows in 200 partitions, with a sixth of the writes and of each list of keys. Each host so has the work that it would have among 300, and one has the
busiest account. The runs are of the `history` mix at e54a3e7, in this order. **The target of 2,000 calls/s at a p99 of 100 ms is missed.**

| Offered for 60 s | On time | p50 | p99 |
|---|---|---|---|
| 2,000 calls/s, after 40 s of warm-up on new filters | 98.6% | 71 ms | 283 ms |
| 1,400 calls/s, before the faults below | 99.995% | about 40 ms | |
| 2,000 calls/s on the remaining 49 hosts | 94.1% | 131 ms | 627 ms |

At 1,400 calls/s, hosts used 29-65% of their core. At 2,000, most misses came in three spells of 2 to 9 s, whose cause is not known. The ledger loaded at 10.3 M rows/s.

| At 1,400 calls/s, with a client that repeats a silent call after 400 ms | Missed | Target |
|---|---|---|
| A host killed | 10 | none |
| A host paused for 3 s | 2,157, over 3 s | 84, over 1 s |
| A deploy, live after 34 s | about 1,500, most as it went live, which was also as the run ended | none |

## One host, before the last work on 0.7.0

**A host has a goodput of 6,772 calls/s of `history`, at 123 µs a call. The target of 10,000 calls/s at 80 µs is missed.** Holds at 7,856/s and 8,485/s had 98.5% on time.
The host has 33.5 bytes of disk for each row, against a target of 32.

| Case | Goodput | Target | p50; p99, ms | CPU a call, µs: host; gateway |
|---|---|---|---|---|
| `history` | 6,772 | 10,000 | 9.3; 78 | 123; 210 |
| Class J, one merchant through an index, held for 30 s | 6,772 | 10,000 | 7.4; 48 | 120; 151 |
| `hot-share` | 0 | 5,000 | | |
| `500-filters` | 0 | 5,000 | | |
| `flat` | 0 | 2,000 | | |

In the last three the host was still making slices when the search gave up, two to three minutes after its start. Its probes had 43-97%, 51-71% and 71-88% on time.
[The journal](edges.md#the-goodput) has every probe. In later unchecked runs on a busy machine, [`hot-share`](hot-partition.md) was [not warm after 160 s](true-host.md#the-busiest-partition), and had at most 90% of its calls on time.
No variant has reached its target. These are later single runs at fixed rates, on an Intel Xeon virtual machine at a load of 50 to 190:

| Variant | Warm after | On time from then on | Bytes a row; the target is 48 |
|---|---|---|---|
| [`string-ids`](string-keys.md) | 60-85 s | 98.9% of 4,000/s; 79% of 5,000/s | 45-51 |
| [`flat`](many-filters.md#whole-tallies-in-one-array) | 70-80 s | 98.9% of 1,200/s; 92.7% of 1,600/s | |
| [`500-filters`](many-filters.md#the-plateau-of-500-filters) | about 4 minutes | 99.2% of 500/s; 82% of 1,000/s | |
| [`random-ids`](many-filters.md#random-ids) | not timed | 65% of 5,000/s after 60 s | 41.9 |

After a restart, a new row with a random key costs 3.2 to 4.7 times as much as one with an ascending key. The target is twice.

| Class, alone at 2,000/s | E | F | G | H | I |
|---|---|---|---|---|---|
| The host's CPU for a call, µs | 125 | 104 | 119 | 172 | 1,364, and it answers 704/s |
| p99, ms | 9.2 | 5.3 | 7.8 | 11.8 | 427 |

Those figures are of bf2fd4cd or earlier. Beside that build on one busy core, class I now costs 27% less and the mix about 5% less. [The journal](fresh-windows.md) has those runs and the roofline.

## With the slices of 0.8.0

Releases up to 0.8.0 kept sums in caches called slices, which [stored sums](../docs/sums.md) replaced. **This section's figures are of those, and were not measured again.** Unless it says otherwise, the runs are of 28574ebb on `share`, behind a gateway of two or three cores.

```sh
bench/run product --size share --mix history --goodput --start 7000 --step 1.2 --precision 0.06 --probe 4 --unchecked-probes --gateway-cores 3
```

Each began without slices. The warm-up and the hold take 60 s each, unless a row says otherwise. [A plot](goodput.svg) has this table.

| Case | Goodput | Target | p50; p99, ms | CPU a call, µs: host; gateway | Bytes a row |
|---|---|---|---|---|---|
| `history`, the worse run | 6,105 | 10,000 | 12; 216 | 142; 212 | 31.4 |
| Class J, one merchant through an index, held for 30 s | 7,635 | 10,000 | 18; 373 | 118; 171 | 32.2 |
| `odd-zone` | 5,477 | 5,000 | 8.9; 40 | 132; 208 | 31.1 |
| `random-ids` | 4,565 | 5,000 | 6.8; 34 | 159; 233 | 43.0 |
| Flat data after 110 s, held for 30 | 1,060 | 2,000 | 5.8; 297 | 782; 410 | 25.5 |
| 500 filters after 110 s, held for 30 | 367 | 5,000 | 3.5; 95 | 2,009; 797 | 29.5 |

A gateway of eight cores took 114-146 µs a call in three runs at 10,000 calls/s, before a nearly empty host. The target is 150.

### Each class with slices, and the peers

Each class is held for 8 s, from stored slices. The [peers](../bench/README.md#the-peers) have rollups and the same one core. DuckDB is the better of them in every class, and this is the better of its two runs.
In the other, beside the search above, it answered 151 calls/s of the mix.

| Calls/s | Mix | E | F | G | H | I |
|---|---|---|---|---|---|---|
| Tallyhost with slices | 6,105 | 7,229 | 16,265 | 9,841 | 3,614 | 725 |
| Its host's CPU a call, µs | 142 | 62 | 22 | 50 | 162 | 1,280 |
| DuckDB 1.5.1 | 202 | 1,044 | 305 | 61 | 746 | 99 |
| ClickHouse 26.7.2.1 | 88 | 396 | 136 | 35 | 251 | 49 |
| Times the best peer | 30 | 6.9 | 53 | 161 | **4.8** | 7.3 |

The target is 20 times on the mix and 5 times in each class, which H misses. [The journal](fresh-windows.md) has the roofline.

### Restarts, deploys and new filters

From `bench/scenarios --size share` at 2,000 calls/s, and from `bench/run new-filters`. The first three rows are of 28574ebb. The others ran on an Intel Xeon virtual machine that other work kept at a load of over 100,
so their times are [higher than on an idle one](making-slices.md).

| Case | Result | Target |
|---|---|---|
| A restart after `kill -9`, without a page cache, in three runs | 99.9% on time from 4.6, 6.9 and 6.9 s on | 5 s: **missed** twice |
| A deploy that changes a handler's text | live in 7.8 s, with no miss | 15 s |
| A deploy that changes `row` | live in 49 s, with no miss | 60 s |
| Another principal asks for new filters without pause | 100% of the usual calls on time for 15 s, unchecked. 48% while the host was still cold and its disk was saturated | 99.9% |
| A new filter over 30 days: summary; tops | 68-121; 122-192 ms | 25; 60 ms: **missed** |
| The same over a year | 0.9-1.8; 1.5-2.3 s | 0.3; 0.7 s: **missed** |

## Faults with slices

The faults of `bench/scenarios --size rack --gateway-cores 1 --variant risky-merchants --seconds 0` at 2,000 calls/s, one after another, with 3 s of load before each. The cluster had 10 cores of an Intel Xeon virtual machine whose load was 50 to 120 on 32.
**Its files were in memory, so syncs and cold reads were free.** Memory was not capped, and results were kept for two minutes. An ordinary host was 40-60% busy before a fault. The host that fails leads the busiest partition, which has a third of all rows.
**The builds still had slices.** Each figure is one run of 25,000 to 360,000 calls, of which about 2,600 were compared with the oracle in full and 5,500 or more by bounds or order. None was wrong.

| Fault | Calls missed | Slowest answer, ms | Normal after |
|---|---|---|---|
| A host is killed and started | 0; 0 with relays | 174; 173 | 0.5 s; 0.8 s |
| A host is paused for 3 s | 0; 0 with relays | 333; 366 | 0.2 s; 0.3 s |
| A host is cut off for 3 s | 0 | 572 | **1.9 s,** against a target of 1 |
| A host runs a fifth of the time; has slow syncs | 0; 0 | 395; 345 | 0.4 s; at once |
| A gateway is killed; runs a fifth of the time; has slow syncs | 0; 0; 0 | 235; 501; 721 | within 0.5 s |
| Hosts stall for 100 to 300 ms | 0 | 401 | |
| A host starts on an empty disk, 15 s after a deploy of `row` | **22** | 1,588 | 2.6 s |
| A zone is lost for 20 s | 0 | 275 | **5.2 s,** against 2 |
| The same with relays, while the hypervisor took up to a third of the cores | **12,825** | 1,591 | |
| All nodes are killed and started | 6,715 | 1,786 | 99.9% are on time 4.2 s after the start, and the median is normal **11.7 s** after the kill, against 10 |
| A rolling restart, in 108 s | **1,407** | 1,424 | |
| A rolling upgrade, in 171 s, begun 10 s after a deploy of `row` | **4,922** | 1,578 | |
| A deploy that changes a handler | 0 | 214 | live in 27 s, on a gateway of one core |
| One that changes `row` | 0, **816, 1,620** | 297, 1,044, 1,564 | live in 42 to 54 s |
| The hosts are doubled, on six more cores | 0 | | |

The target is no miss, but for 0.1% in a pause, a cut or stalls. Shrinking and a restart by zones have no figure. [The journal](standbys.md#with-warm-moves) has the builds, the unchecked runs and the causes of the misses.

With `--mix desk` on the same rack, after 55 s of it, 98.4% of 632 calls of class K were on time, against a target of all. So were all 26 of class L and all of `history`.

## The archive with slices

From `bench/archiving` on `day`, with 12 nodes on 28 cores and 20,000 rows/s, into a folder on their disk. The build still had slices.

| | Result | Target |
|---|---|---|
| Lag at 2,000 calls/s; at the goodput | at most 1.0 s; 1.2 s | 10 s |
| Goodput with it over goodput without, in [five pairs](figures-of-0.7.md#the-archives-cost-in-goodput), three of them on `hour` | 0.81 to 1.08, with a median of 0.98 | 0.95: **not shown** |
| A first base; a second after 0.38% more rows | 2,220 MiB in 18 s; 100 MiB | |
| A restore of 112 M rows | 22 s | 5 minutes |

## SQL beside the service

`bench/run product --variant sql` asks the risk service's summaries and tops as [queries](../docs/querying.md). In ten pairs of runs of `history` on `share`, they took the host 0.87 to 1.08 times the service's CPU a call, against a target of 1.5.
Those runs had slices. The [journal](sql.md#cost-beside-the-risk-service) has each class.
