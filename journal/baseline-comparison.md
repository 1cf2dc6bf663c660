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
