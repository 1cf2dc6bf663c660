# The runs behind the figures of 0.7.0

**The problem.** Most figures came from a machine that other work kept full, and several targets had never been measured. These runs had a 32-core AMD EPYC virtual machine to themselves, with several clusters side by side.
Its host had other tenants, so a run gives its *wait*: the seconds for which its virtual CPUs waited for real ones. No checked answer was wrong.

## `share` at 28574ebb

Six clusters ran at once. 87a2ec45 had loaded their ledgers, and all derived files were deleted before each search, but for class J's. Each run drew a new menu. The waits were 6, 2 and 23 s.

| Case | Warm-up; hold, s | Each hold: calls/s, on time | Answers checked in the last |
|---|---|---|---|
| `history`, run 1 | 60; 60 | 6,105, 100% | 8,255 |
| Run 2 | 60; 60 | 8,400, 95.2%; 7,924, 98.4%; then out of time | |
| Run 3 | 60; 60 | 6,688, 100% | 5,618 |
| `odd-zone` | 60; 60 | 5,477, 100% | 1,622 |
| `random-ids` | 60; 60 | 4,565, 100% | 1,624 |
| Class J | 60; 30 | 10,080, 94.1%; 9,163, 91.3%; 7,635, 100% | 900 |
| `string-ids` | 110; 30 | 4,200, 96.7%; 3,818, 96.2%; then out of time | |
| `flat` | 110; 30 | 1,167, 94.8%; 1,060, 99.997% | 1,706 |
| `500-filters` | 110; 30 | 367, 99.96% | 1,586 |
| E; F; H | from stored slices; 8 | 7,229; 16,265; 3,614, each 100% | 600; 900; 216 |
| G | the same | 11,023, 98.3%; 9,841, 100% | 10, and others by order |
| I | the same | 813, 98.3%; 725, 100% | 235 |

`hot-share` had not loaded after 250 s beside five other loads and a build, so it has no figure.

### In turn with 87a2ec45

Each is 20 s at 6,000 calls/s, after a minute's warm-up from no derived files.

| Pair | 87a2ec45: on time | p50; p99, ms | Host, µs | 28574ebb: on time | p50; p99, ms | Host, µs |
|---|---|---|---|---|---|---|
| 1 | 76.5% | 253; 734 | 215 | 99.6% | 42; 664 | 166 |
| 2 | 63.2% | 240; 768 | 258 | 100% | 13; 57 | 151 |
| 3 | 86.2% | 46; 488 | 181 | 100% | 14; 495 | 148 |

**This does not prove a gain.** The older commit ran beside two full clusters of `recent`, and the newer beside five other shares. Neighbours matter: [with three of them](cost-of-0.7.md#after-the-work-on-many-partitions), c71bd836 had held this rate at 111-117 µs.
Nor is a loss ruled out at 2,000 calls/s, where every call of these runs was on time:

| Commit | Set-up | p99 in each run, ms | Host, µs |
|---|---|---|---|
| 87a2ec45 | files in memory, beside three shares and a follower | 8.1, 5.4, 5.5, 6.3, 6.0, 7.0 | 193, 172, 189, 207, 195, 216 |
| d4328ec9 | from stored slices, beside `recent` | 11.4, 14.8 | 245, 202 |
| 28574ebb | from no derived files, beside five clusters that also began cold | 31.8, 23.7, 32.9 | 298, 246, 246 |

### The peers, and a gateway

| Calls/s on one core | Mix | E | F | G | H | I |
|---|---|---|---|---|---|---|
| DuckDB 1.5.1, for 8 s each beside run 1 | 151 | 485 | 193 | 55 | 745 | 86 |
| The same for 5 s each, beside ClickHouse alone | 202 | 1,044 | 305 | 61 | 746 | 99 |
| ClickHouse 26.7.2.1, in that run | 88 | 396 | 136 | 35 | 251 | 49 |

A gateway of eight cores before a nearly empty host, alone on the machine, took 146 and 144 µs a call at 10,000 calls/s. A third run, between those two, took 114.

## `recent` in turn with 0.6.0

`day` on 12 nodes and 25 cores. Each run restarted its cluster, warmed it for 35 s, and offered each rate for 8 s. A cell has the share on time, p50 and p99 in ms, and the CPU for a call on time in ms.

| Commit | Wait | 4,000 calls/s | 6,000 | 7,000 | 8,500 | MiB at 4,000 |
|---|---|---|---|---|---|---|
| 0.6.0 | 671 | 69%; 245, 456; 5.2 | 60%; 304, 656; 4.6 | 48%; 336, 745; 5.1 | 37%; 337, 729; 5.5 | 12,866 |
| d4328ec9 | 574 | 100%; 146, 253; 4.3 | 63%; 337, 770; 4.3 | 59%; 339, 698; 4.2 | 41%; 390, 768; 4.6 | 20,311 |
| 0.6.0 | 614 | 64%; 257, 522; 5.8 | 31%; 355, 767; 8.7 | 37%; 332, 698; 6.4 | 68%; 274, 736; 3.6 | 13,964 |
| d4328ec9 | 31 | 100%; 37, 71; 4.9 | 100%; 56, 110; 3.4 | 100%; 97, 183; 3.0 | 78%; 277, 619; 3.3 | 24,263 |
| 0.6.0 | 1 | 100%; 22, 38; 4.8 | 100%; 79, 140; 3.5 | 100%; 231, 400; 3.2 | 93%; 304, 630; 2.8 | 13,794 |
| d4328ec9 | at most 226 | 100%; 35, 63; 5.0 | 100%; 61, 112; 3.5 | 100%; 170, 419; 3.2 | 88%; 290, 732; 3.0 | 23,759 |

Only the last three runs had their cores. In those the two commits stop between the same rates and take the same CPU. The newer has the higher median at 4,000 calls/s and the lower near the limit, and holds 1.7 times the memory.
Beside them, `history` on `share` at 2,000 calls/s had 81.7% and 92.8% on time with 0.6.0, at 598 and 531 µs, and 100% twice with d4328ec9. Its first pair ran out of time.

b4b186c and 12d5b92 were not run in turn. The present goodput of `history` is 2.3 to 2.7 times the 2,472 to 2,710 calls/s that b4b186c once had.

## The archive's cost in goodput

All runs are of `recent` with 20,000 rows/s, an archive on the nodes' disk, steps of 2.5% and holds of 15 s.

| Set-up | With | Without | Ratio |
|---|---|---|---|
| `bench/archiving --goodput` at d4328ec9: `day`, 12 nodes on 28 cores, in turn. Wait at most 226 s | 7,775 | 7,963 | 0.98 |
| | 6,733 | 7,939 | 0.85 |
| 28574ebb: two clusters at once, each with `hour` in 600 partitions on six nodes and 11 cores. Wait 5 s | 5,721 | 7,024 | 0.81 |
| With their cores swapped. Wait 33 s | 6,106 | 5,680 | 1.08 |
| As at first. Wait 6 s | 7,024 | 7,024 | 1.00 |

The median is 0.98 and the mean 0.94, so **these runs neither show nor refute a cost of at most 5%.** One failed probe of 3 s caps a search: the third pair's had 98.2% at 6,000 calls/s, and a coarse search without an archive, just before the first pair, ended at 5,983.
The one pair that held equal rates took 1,451 µs a call with the archive and 1,453 without. An earlier search at d73da539 held 7,038 with it, after a coarse 7,207 without. In the two searches whose lag we have, it was at most 1.2 s.
To settle it, hold the same rates on both sides, many times, and compare the shares on time.

## `follow`

`bench/follow --backlog 200000` at 87a2ec45 had 12 cores and the disk to itself, while four ledgers loaded into memory on the others. Delays are of 30 s at 20,000 changes/s. Faults are two rounds with 26,000 offered, and every table ended equal.

| Wait | PostgreSQL: changes/s | p50; p99, ms | Under faults | Kafka's mock: changes/s | p50; p99, ms | Under faults |
|---|---|---|---|---|---|---|
| 170 | 16,062 | 64; 206 | 19,643 | 19,994 | 48; 88 | 21,949 |
| 144 | 13,895 | 78; 149 | 23,423 | 20,013 | 46; 91 | 24,262 |
| 1 | 19,935 | 48; 76 | 24,720 | 20,021 | 43; 83 | 23,633 |
| 362 | 11,033 | 117; **260** | 23,847 | 20,013 | 47; 85 | 21,728 |
| 1 | 20,011 | 46; 79 | 25,787 | 20,024 | 46; 88 | 23,438 |
| 1 | 19,879 | 47; 78 | 24,177 | 20,023 | 49; 87 | 22,919 |

Where the CPUs waited, PostgreSQL's one writer could not make its thousand commits a second. Alone on the machine at d73da539, three runs of 20 s at 20,500 changes/s had a p99 of 55, 59 and 57 ms. The follower needed no change.

## SQL

Two shares ran at once with one menu, at 87a2ec45 and with their files in memory. The figures are the host's µs a call. The gateways differed by at most 5%.

| Calls/s | The service | SQL |
|---|---|---|
| 2,000 | 193, 172, 189, 207, 195, 216 | 208, 177, 192, 204, 198, 209 |
| 4,000 | 166, lost, 129, 142, lost, 140 | 145, 117, 127, 135, 132, 144 |

## What went wrong

- **In those two lost runs the host's process seems to have ended** about 64 s into the load: it showed no CPU, and 14-22% of the calls were on time. Its log was not kept. We suspect the cap of 4 GiB, which counts files in memory and cannot evict them. No run with files on a disk showed it.
- The benchmark waited until all nodes together used under a tenth of a core. Twelve idle nodes never do, so each load of `day` waited ten minutes. It now looks at each node. One quiet second still ends the wait, which can be before a large partition has begun to sort its blocks.
- A limit of 290 s cut two searches before their third hold.
