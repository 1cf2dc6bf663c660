# What the design of 0.7.0 cost, against 0.6.0

`row`, `key` and the stored tree replaced the audits and the table copies. They were meant to leave neither mix slower than 0.6.0, and had only been timed on busy machines.
Here 0.6.0 (b837c4a) and 365c0680 ran in turn, three times each, on an idle machine with 32 cores. 365c0680 is before all tuning of the tree. Later sections compare [the tuned one](#after-the-tuning) and [one that takes less memory](#after-the-work-on-many-partitions).

**365c0680 missed the aim.** On a freshly loaded host `history` is faster. On a host that starts from its files it is two to three times slower, and `recent` costs about 7% more CPU.

## Method

Three clusters ran side by side, all with the driver of 365c0680. Each had 60 s of warm-up and 20 s of timed calls. No checked answer was wrong.

```sh
R="bench/run product --build BUILD --warmup 60 --seconds 20"
H="--size share --mix history --gateway-cores 2"
$R $H --rate 2000 --cpus 0-4 --base-port 20000 --dir d1 &
$R $H --rate 4000 --cpus 5-9 --base-port 21000 --dir d2 &
$R --size day --mix recent --nodes 12 --rate 4000 --cpus 10-31 --base-port 22000 --dir d3
```

The runs of a commit are not repeats of one another. Run 1 loads the ledger. Runs 2 and 3 start from the kept `--dir`, with the slices that earlier runs stored and the rows that they replaced.
Each run draws a new menu of filters and new lists, so the stored slices of filters are of no use to it.

CPU is for a call that was answered on time, so it rises with the misses. Latencies are those of answered calls.

## `history` on one host's share

| Calls/s | Run | Commit | On time | p50 ms | p99 ms | Host µs | Host MiB | Gateway µs |
|---|---|---|---|---|---|---|---|---|
| 2,000 | 1 | 0.6.0 | 90.4% | 9.4 | 155 | 554 | 2,402 | 419 |
| | 1 | 365c0680 | **100%** | 4.0 | 160 | 326 | 1,925 | 400 |
| | 2 | 0.6.0 | lost | | | | | |
| | 2 | 365c0680 | 38.9% | 146 | 765 | 1,277 | 2,793 | 468 |
| | 3 | 0.6.0 | 86.0% | 11 | 99 | 580 | 1,976 | 573 |
| | 3 | 365c0680 | 45.2% | 179 | 739 | 1,100 | 2,866 | 465 |
| 4,000 | 1 | 0.6.0 | 56.9% | 149 | 582 | 439 | 2,196 | 333 |
| | 1 | 365c0680 | 61.2% | 200 | 724 | 406 | 1,953 | 313 |
| | 2 | 0.6.0 | 81.2% | 152 | 768 | 309 | 2,447 | 351 |
| | 2 | 365c0680 | 27.7% | 140 | 775 | 898 | 2,759 | 448 |
| | 3 | 0.6.0 | 74.6% | 98 | 694 | 335 | 2,156 | 401 |
| | 3 | 365c0680 | 25.2% | 209 | 771 | 992 | 2,819 | 487 |

The host's core was full in every run but the one at 100%, which used 0.65 of it. The later runs of 365c0680 also hold about 900 MiB more. These runs do not show why they are slower.

## `recent` on a day and 12 nodes, at 4,000 calls/s

| Run | Commit | On time | p50 ms | p99 ms | p99.9 ms | µs a call | MiB |
|---|---|---|---|---|---|---|---|
| 1 | 0.6.0 | 100% | 24 | 41 | 50 | 3,994 | 13,683 |
| 1 | 365c0680 | 100% | 36 | 84 | 138 | 4,214 | 16,857 |
| 2 | 0.6.0 | did not start | | | | | |
| 2 | 365c0680 | 100% | 43 | 87 | 111 | 4,408 | 16,922 |
| 3 | 0.6.0 | 100% | 37 | 190 | 288 | 4,180 | 15,324 |
| 3 | 365c0680 | 100% | 74 | 179 | 222 | 4,506 | 16,845 |

## What went wrong with the runs

- `bench/run` builds its driver first, and the three commands did so at once in one folder. In run 2 of 0.6.0 one link failed. Its message pushed the first cluster's lines out of the kept output.
- During run 3 of 0.6.0 the machine's virtual CPUs waited 31 s for real ones, against 0.2 to 7 s in the other runs.
- b4b186c was not run, so how much of its speed is back is not measured here.

## After the tuning

0.6.0 and d69ee7a8 ran in turn, three times each, on a 32-core virtual machine (AMD EPYC) that ran nothing else. No checked answer was wrong.

**The aim is met for `history` and missed for `recent`.** `history` holds 2,000 calls/s in all six runs, also from files, where 0.6.0 holds it in none. It held 6,000 calls/s in two runs of three.
`recent` is worse in every pair: it has 2.3 times the memory, higher latencies and 3-6% more CPU a call, and fewer calls were on time in two pairs.

Four clusters ran side by side, all with the driver of d69ee7a8, which was built beforehand. `d2` and `d4` were loaded anew for each run. `d1` and `d3` were kept, so their runs 2 and 3 start from files, with a new menu.

```sh
rm -rf d2 d4
R="bench/run product --build BUILD --warmup 60 --seconds 20"
H="--size share --mix history --gateway-cores 2"
$R $H --rate 2000 --cpus 0-3 --base-port 20000 --dir d1 &
$R $H --rate 6000 --cpus 4-8 --base-port 21000 --dir d2 &
$R $H --rate 2000 --cpus 9-12 --base-port 23000 --dir d4 &
$R --size day --mix recent --nodes 12 --rate 4000 --cpus 13-31 --base-port 22000 --dir d3
```

The machine's own host was busy at times. The virtual CPUs waited this long for real ones, over a whole run with its loading and checking:

| Run | 0.6.0: wait, s | Length, s | d69ee7a8: wait, s | Length, s |
|---|---|---|---|---|
| 1 | 16 | 246 | 46 | 339 |
| 2 | 6 | 209 | 263 | 250 |
| 3 | 182 | 221 | 147 | 251 |

### `history` on one host's share

| Calls/s | Start | Run | Commit | On time | p50 ms | p99 ms | Host µs | Host MiB | Gateway µs |
|---|---|---|---|---|---|---|---|---|---|
| 2,000 (`d4`) | loaded | 1 | 0.6.0 | 84.4% | 15 | 649 | 590 | 2,122 | 502 |
| | | 1 | d69ee7a8 | 100% | 3.1 | 15 | 248 | 1,598 | 414 |
| | | 2 | 0.6.0 | 91.2% | 8.5 | 79 | 547 | 2,378 | 405 |
| | | 2 | d69ee7a8 | 100% | 2.5 | 11 | 219 | 1,766 | 382 |
| | | 3 | 0.6.0 | 90.5% | 13 | 154 | 553 | 2,310 | 452 |
| | | 3 | d69ee7a8 | 100% | 2.7 | 9.4 | 225 | 1,658 | 389 |
| 2,000 (`d1`) | loaded | 1 | 0.6.0 | 90.2% | 11 | 603 | 551 | 2,222 | 473 |
| | | 1 | d69ee7a8 | 100% | 3.2 | 18 | 247 | 1,729 | 413 |
| | from files | 2 | 0.6.0 | 88.8% | 9.3 | 202 | 561 | 2,219 | 515 |
| | | 2 | d69ee7a8 | 100% | 5.9 | 36 | 297 | 1,731 | 390 |
| | | 3 | 0.6.0 | 83.2% | 13 | 94 | 589 | 2,120 | 550 |
| | | 3 | d69ee7a8 | 100% | 5.2 | 40 | 290 | 1,826 | 432 |
| 6,000 (`d2`) | loaded | 1 | 0.6.0 | 45.8% | 159 | 474 | 365 | 2,067 | 405 |
| | | 1 | d69ee7a8 | **73.7%** | 167 | 778 | 223 | 1,796 | 214 |
| | | 2 | 0.6.0 | 51.9% | 154 | 414 | 320 | 2,154 | 360 |
| | | 2 | d69ee7a8 | 100% | 7.5 | 37 | 134 | 1,856 | 180 |
| | | 3 | 0.6.0 | 55.4% | 156 | 730 | 300 | 2,127 | 337 |
| | | 3 | d69ee7a8 | 100% | 7.2 | 145 | 132 | 1,686 | 179 |

The host's core was full in every run that missed calls. d69ee7a8 used 0.44 to 0.60 of it at 2,000 calls/s, and 0.8 when it held 6,000. These runs do not show why its first at 6,000 failed.

### `recent` on a day and 12 nodes, at 4,000 calls/s

| Run | Commit | On time | p50 ms | p99 ms | p99.9 ms | µs a call | MiB |
|---|---|---|---|---|---|---|---|
| 1 | 0.6.0 | 100% | 44 | 97 | 114 | 3,614 | 15,302 |
| 1 | d69ee7a8 | 100% | 111 | 294 | 427 | 3,742 | 35,285 |
| 2 | 0.6.0 | 100% | 57 | 197 | 276 | 3,769 | 13,765 |
| 2 | d69ee7a8 | **96.4%** | 154 | 333 | 399 | 3,877 | 31,608 |
| 3 | 0.6.0 | 98.6% | 156 | 380 | 466 | 3,730 | 13,781 |
| 3 | d69ee7a8 | **93.7%** | 183 | 681 | 788 | 3,967 | 32,378 |

The nodes had 19 cores with their driver, against 22 above, and used 14.4 to 15.1. The three runs that missed calls are those with the long waits, so the misses cannot be laid to the commit alone.
But in pair 3 the waits were alike, and d69ee7a8 was still worse. Its memory is high in every run, and about twice that of 365c0680. The cause was not looked for.

### How much of b4b186c's speed is back

For `history`, all of it and more. An earlier measurement gave b4b186c a goodput of 2,472 to 2,710 calls/s on `share`. [The 6,772 of that time](earlier-runs.md#one-host-before-the-last-work-on-070), from one run, is 2.5 to 2.7 times that.
**These two were not timed in turn**, and their searches had different options, so the ratio is rough. The miss at 6,000 calls/s above also shows that 6,772 is not reached in every run.
b4b186c's goodput of `recent` was not compared.

## After the work on many partitions

0.6.0 and c71bd836, which has [those cures](many-partitions.md), ran in turn, three times each, on a 32-core virtual machine (AMD EPYC) that ran nothing else.
Each cluster that gave figures had 11,000 to 17,000 answers checked, and none was wrong.

**The aim is met for `history` and still missed for `recent`.** `history` held 2,000 and 6,000 calls/s in every run. With 500 filters it is ahead of 0.6.0, but does not hold 2,000.
`recent` missed no call and cost about the same CPU. But it took 1.8 to 1.9 times the memory, and in the quieter run of each commit its p50 was 1.7 times as high and its p99 2.2 times.

Four clusters ran side by side, all with the driver of c71bd836, which was built beforehand. The three shares were loaded anew for each run. `d3` was kept from run 1.

```sh
rm -rf d1 d2 d4
R="timeout 290 bench/run product --build BUILD --warmup 60 --seconds 20 --check 2000 --exact 100"
H="--size share --mix history --gateway-cores 2"
$R $H --rate 2000 --cpus 0-3 --base-port 20000 --dir d1 &
$R $H --rate 6000 --cpus 4-8 --base-port 21000 --dir d2 &
$R $H --variant 500-filters --rate 2000 --cpus 9-12 --base-port 23000 --dir d4 &
$R --size day --mix recent --nodes 12 --rate 4000 --cpus 13-31 --base-port 22000 --dir d3
```

The virtual CPUs waited this long for real ones:

| Run | 0.6.0: wait, s | Length, s | c71bd836: wait, s | Length, s |
|---|---|---|---|---|
| 1 | 8 | 291 | 19 | 291 |
| 2 | 4 | 221 | 39 | 235 |
| 3 | 51 | 235 | 11 | 228 |

### `history` on one host's share

| Calls/s | Run | Commit | On time | p50 ms | p99 ms | Host µs | Host MiB | Gateway µs |
|---|---|---|---|---|---|---|---|---|
| 2,000 | 1 | 0.6.0 | 87.4% | 13.5 | 201 | 575 | 2,458 | 454 |
| | 1 | c71bd836 | 100% | 2.5 | 9.7 | 220 | 1,712 | 389 |
| | 2 | 0.6.0 | 91.8% | 8.7 | 180 | 546 | 2,526 | 452 |
| | 2 | c71bd836 | 100% | 2.6 | 10.1 | 219 | 1,653 | 406 |
| | 3 | 0.6.0 | 92.9% | 9.3 | 104 | 534 | 2,404 | 432 |
| | 3 | c71bd836 | 100% | 2.3 | 7.8 | 207 | 1,427 | 420 |
| 6,000 | 1 | 0.6.0 | 50.0% | 160 | 435 | 334 | 2,255 | 374 |
| | 1 | c71bd836 | 100% | 6.0 | 25 | 115 | 1,577 | 184 |
| | 2 | 0.6.0 | 36.7% | 163 | 508 | 454 | 2,328 | 415 |
| | 2 | c71bd836 | 100% | 5.9 | 26 | 111 | 1,584 | 190 |
| | 3 | 0.6.0 | 49.0% | 145 | 755 | 341 | 2,195 | 377 |
| | 3 | c71bd836 | 100% | 6.5 | 60 | 117 | 1,637 | 192 |
| 2,000 of `500-filters` | 1 | 0.6.0 | 51.0% | 197 | 769 | 976 | 1,942 | 526 |
| | 1 | c71bd836 | **81.5%** | 30 | 711 | 606 | 1,547 | 279 |
| | 2 | 0.6.0 | 42.7% | 141 | 709 | 1,172 | 1,949 | 571 |
| | 2 | c71bd836 | **82.8%** | 85 | 734 | 603 | 1,574 | 267 |
| | 3 | 0.6.0 | 46.0% | 172 | 695 | 1,088 | 1,944 | 542 |
| | 3 | c71bd836 | **84.5%** | 25 | 721 | 586 | 1,427 | 286 |

The host's core was full in every run that missed calls. c71bd836 used 0.41 to 0.44 of it at 2,000 calls/s, and 0.67 to 0.71 at 6,000. No goodput was searched for.
A single earlier run at 2,000 calls/s, beside more benchmarks, had a p99 of 20.2 ms after its first minute.

### `recent` on a day and 12 nodes, at 4,000 calls/s

| Run | Commit | On time | p50 ms | p99 ms | p99.9 ms | µs a call | MiB |
|---|---|---|---|---|---|---|---|
| 1 | 0.6.0 | lost | | | | | |
| 1 | c71bd836 | lost | | | | | |
| 2 | 0.6.0 | 100% | 40 | 69 | 83 | 3,607 | 13,674 |
| 2 | c71bd836 | 100% | 91 | 282 | 354 | 3,716 | **25,654** |
| 3 | 0.6.0 | 99.993% | 112 | 466 | 549 | 3,739 | 14,915 |
| 3 | c71bd836 | 100% | 68 | 154 | 190 | 3,711 | **26,307** |

Run 1 also had to load the day, and on both commits the limit of 290 s ended it before it printed figures. That leaves two pairs.
Each commit had the lower latencies in one of them, and each time the loser was the run with the long wait. So these runs do not fix the size of the gap.
The two quieter runs, 2 of 0.6.0 and 3 of c71bd836, point the same way as the earlier comparisons: `recent` answers later than on 0.6.0.
