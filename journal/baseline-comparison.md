# The first version against the tuned one

The `baseline` tag (12d5b92) and 372dbf1 ran in turn on one idle AMD EPYC (Zen 3) virtual machine: 12 nodes on 28 cores, `day`, the mix,
and the later commit's driver for both. Each run started its cluster, warmed it for 7 s, and ran
`tallybench goodput --step 1.2 --probe 2 --hold 5 --precision 0.1`. Runs 1 and 2 followed the bulk load; the others a restart. No answer was wrong.

| Run | Commit | Goodput, calls/s | p50, ms | p99, ms | p99.9, ms | Cores | Memory, MiB | Holds that failed |
|---|---|---|---|---|---|---|---|---|
| 1 | baseline | 635 | 25 | 112 | 169 | 22.5 | 17,871 | 840, 763 |
| 2 | 372dbf1 | 1,643 | 64 | 247 | 265 | 23.3 | 9,810 | |
| 3 | baseline | 830 | 67 | 224 | 271 | 25.3 | 8,513 | 914 |
| 4 | 372dbf1 | 1,972 | 287 | 505 | 520 | 25.4 | 9,504 | |
| 5 | baseline | 909 | 84 | 276 | 314 | 25.9 | 9,348 | |
| 6 | 372dbf1 | 1,972 | 185 | 392 | 420 | 25.1 | 9,757 | |

The medians are 830 and 1,972, a factor of 2.4, and the ranges do not overlap.

Five seconds flatter the later commit more, because it allows a longer backlog before it refuses: in runs 4 and 6 the median shows a
standing queue. Over 60 s it failed at 1,873 (95.2% on time) and held 1,676. The baseline was not held for 60 s.

65aa21b, shortly before [cached partials](avoiding-work.md), reached 805 on another such machine, so the gain probably comes mostly from them. A run
of 372dbf1 with the cache off was meant to show that, but the nodes refused `partial_cache_bytes=0`.

## Against d9b01fe

The baseline and d9b01fe ran in turn on another Zen 3 machine, with the same set-up and d9b01fe's driver for both:
`bench/run product --quick --step 1.5 --build BUILD --dir DIR`. That warms up for 5 s, probes for 2 s and holds for 8 s.
Runs 1 and 2 followed the bulk load; the others a restart. No answer was wrong in the five runs that finished.

| Run | Commit | Goodput, calls/s | p50, ms | p99, ms | p99.9, ms | Cores | Memory, MiB | Write p99, ms | Holds that failed | Waiting for the host, CPU s |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | baseline | none: stopped at 145 s | | | | | | | not kept | 226 |
| 2 | d9b01fe | 5,511 | 131 | 271 | 304 | 22.0 | 11,614 | 136 | | 200 |
| 3 | baseline | 550 | 28 | 95 | 132 | 22.1 | 9,501 | 43 | 726, 660 | 134 |
| 4 | d9b01fe | 5,270 | 52 | 158 | 182 | 22.6 | 11,407 | 68 | 5,798 | 92 |
| 5 | baseline | 803 | 63 | 174 | 223 | 25.1 | 9,484 | 65 | | 3 |
| 6 | d9b01fe | 5,798 | 73 | 177 | 213 | 23.4 | 12,201 | 71 | | 9 |

Run 1 was still searching at its time limit, so the baseline has two results here instead of three. The host was busy during runs 1 to 4,
which probably lowered run 3: the earlier machine gave the baseline 635 to 909. The fairest figure is therefore the quiet pair, runs 5 and 6,
a **factor of 7.2**. The medians, 677 and 5,511, give 8.1. The lowest run of d9b01fe is 5.8 times the baseline's best on either machine.

In run 2's warm-up, straight after the bulk load, 13% of 200 calls/s missed their deadline. After a restart d9b01fe missed none.

## Again, with the code of 0902f05

On another machine, in turn: `bench/run product --goodput --seconds 5 --step 1.25 --probe 2 --precision 0.15`, from 500 calls/s for the baseline and from
3,000 for the later code, at most 98 s a run. Runs 1 and 2 followed the bulk load; the others a restart. No checked answer was wrong.

| Run | Commit | Goodput, calls/s | p50, ms | p99, ms | Cores | What failed |
|---|---|---|---|---|---|---|
| 1 | baseline | out of time | | | | a hold at 976 |
| 2 | 0902f05 | 2,683 | 18 | 28 | 17.4 | the first probe, at 99.83% |
| 3 | baseline | 873 | 93 | 271 | 25.5 | a probe at 976 |
| 4 | 0902f05 | 2,683 | 18 | 26 | 17.2 | the first probe, at 98.14% |
| 5 | baseline | 848 | 85 | 215 | 25.0 | a hold at 976 |
| 6 | 0902f05 | 2,683 | 17 | 25 | 15.6 | the first probe, at 98.28% |

That is a factor of 3.1, and only a lower bound. Starting at 3,000 was a mistake: the jump from the warm-up's rate failed each time, so the search never looked
higher, and the holds left ten cores idle. It does show that a sudden jump in load on cool caches costs calls well below the goodput.

## Against f4f4010

In turn on one idle Zen 3 machine (family 25, model 1), on the default seed, with f4f4010's driver and the same gradual search for both:

```sh
bench/run product --goodput --seconds 8 --start 400 --step 1.5 --probe 2 --precision 0.1 \
  --unchecked-probes --check 1000 --exact 100 --threads 4 --build BUILD --dir DIR
```

Runs 1 and 2 followed the bulk load; the others a restart. No checked answer was wrong.

| Run | Commit | Goodput, calls/s | p50, ms | p99, ms | p99.9, ms | Cores | Memory, MiB | Write p99, ms | Probes that failed | Holds that failed | Missed of about 1,000 in the warm-up | Waiting for the host, CPU s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | baseline | 739 | 37 | 160 | 193 | 24.3 | 17,946 | 52 | 900, 855 | 813 | 393 | 33 |
| 2 | f4f4010 | 8,372 | 124 | 243 | 267 | 23.5 | 11,906 | 101 | 10,254, 9,265, 8,807 | | 65 | 15 |
| 3 | baseline | 735 | 48 | 180 | 227 | 24.4 | 8,811 | 69 | 900, 813, 773 | | 11 | 20 |
| 4 | f4f4010 | 7,565 | 90 | 218 | 274 | 23.1 | 11,996 | 100 | 10,254, 8,372, 7,958 | | 0 | 5 |
| 5 | baseline | 735 | 54 | 339 | 383 | 24.2 | 9,800 | 68 | 900, 813, 773 | | 1 | 16 |
| 6 | f4f4010 | 8,422 | 88 | 177 | 213 | 23.4 | 12,435 | 78 | 10,254, 9,747 | 9,265 | 0 | 1 |

The medians are 735 and 8,372, a **factor of 11.4**. The lowest run of f4f4010 is 10.2 times the baseline's best here, and 8.3 times its best on any machine (909).
The driver took at most 1.14 of its four cores and sent within 1.4 ms at p99, so it was not the limit.
