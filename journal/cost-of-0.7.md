# What the design of 0.7.0 cost, against 0.6.0

`row`, `key` and the stored tree replaced the audits and the table copies. They were meant to leave neither mix slower than 0.6.0, and had only been timed on busy machines.
Here 0.6.0 (b837c4a) and 365c0680 ran in turn, three times each, on an idle machine with 32 cores. 365c0680 is before all tuning of the tree.

**The aim was missed.** On a freshly loaded host `history` is faster. On a host that starts from its files it is two to three times slower, and `recent` costs about 7% more CPU.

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
