# Each class against the peers: every trial

These are the trials behind [the published tables](earlier-runs.md#each-class-and-the-peers). They ran once, at f4f4010, on one idle
32-core AMD EPYC (Zen 3: family 25, model 1) virtual machine, in this order:

```sh
ledger='--ledger=--ledger-seed 52361'
search='--goodput --step 1.5 --precision 0.1 --unchecked-probes --check 1000 --exact 100 --threads 4 --dir D'
bench/run product $search "$ledger" --seconds 8 --probe 2 --start 1000 --idle --classes mix A B C D whales
bench/run peers --quick "$ledger" --classes mix A B C D whales
bench/run product $search "$ledger" --seconds 60 --probe 3 --start 2000
bench/run product $search "$ledger" --seconds 8 --probe 2 --start 400 --caches off --classes mix B C D A whales
```

Rates are calls/s, and a failed trial is in parentheses, a hold with its share on time. Probes rose by half from the start and passed, up to the
first one shown. No checked answer was wrong, and the driver took at most 1.4 cores.

| Run | Last probes | Holds | p99.9, ms | Cores | Write p99, ms | Rows a call, M |
|---|---|---|---|---|---|---|
| Mix | 7595 (11393) (9302) 8405 (8842) | (8405: 98.5%) 7640 | 257 | 23.0 | 95 | 1.28 |
| A | 7595 (11393) 9302 10295 10830 | 10830 | 258 | 22.8 | 60 | 0.10 |
| B | 11393 (17090) (13954) 12609 13264 | (13264: 98.1%) 12058 | 328 | 22.7 | 136 | 2.91 |
| C | 5063 (7595) 6201 6863 (7220) | 6863 | 347 | 23.8 | 130 | 2.95 |
| D | 5063 (7595) (6201) (5603) 5326 | (5326: 99.7%) 4841 | 276 | 23.0 | 83 | 2.97 |
| Whales | 3375 (5063) (4134) 3735 (3929) | (3735: 95.9%) 3395 | 164 | 23.7 | 30 | 1.35 |
| Mix, holds of 60 s | 6750 (10125) 8267 9149 (9625) | (9149: 98.2%) (8317: 99.8%) 6930 | 188 | 23.3 | 56 | 1.29 |
| Mix, caches off | 1350 (2025) 1653 1830 1925 | (1925: 97.4%) 1749 | 506 | 25.6 | 36 | 1.28 |
| B, caches off | 1350 (2025) 1653 1830 1925 | 1925 | 250 | 26.6 | 33 | 3.01 |
| C, caches off | 600 (900) 735 813 (855) | (813: 96.4%) (739: 93.3%) 615 | 174 | 24.9 | 27 | 2.91 |
| D, caches off | 400 (600) 490 542 (570) | (542: 91.7%) (492: 92.2%) 410 | 155 | 22.4 | 25 | 3.12 |
| A, caches off | 6836 (10254) 8372 9265 9747 | (9747: 99.2%) 8860 | 159 | 23.0 | 55 | 0.13 |
| Whales, caches off | 3038 (4557) 3721 4118 (4332) | (4118: 97.8%) 3743 | 166 | 23.8 | 26 | 1.25 |

Two figures are worse than at d9b01fe, below: D with the caches off (410 against 590), and the idle `summary` of 50 accounts (3.06 ms against 2.2). The machine and
the seed differ too, and neither was looked into.

## On a shared machine

The scenarios ran at f4f4010 on a 32-core Zen 5 machine with the same ledger. It was meant to be quiet, but a test suite ran on it for most of the time.
The other work's cores were sampled every 15 s. These are all the runs, and no checked answer was wrong.

| Run | Other work, cores | Result |
|---|---|---|
| 5 s each at 200, 1,000 and 2,000 calls/s, straight after the load | 3 | 9 calls refused |
| `network`, `deploys`, `pause` | 1 to 3 | as published |
| `kills` | 1 to 6 during the kills, then up to 24 | 9,516 of 484,454 missed. The last kill came at 140 s and the first miss at 159 s, as the other work rose |
| `cold_start` | 11 to 26 | 13,317 of 20,175 missed |
| 2,000 calls/s for 60 s | 24 to 26 | 586 of 119,823 missed; p99 587 ms, with 5.3 cores for the nodes |
| Goodput over 60 s | 9 to 26 | 951: the first probe, at 1,000, failed and capped the search |
| `overload`, sized from that 951 | 10 to 13 | no overload came about: 2,846 of 2,855 attempts/s were on time |
| `resize` at 666 calls/s: 12 to 24 nodes | 6 to 12 | 49 s; none of 86,583 missed, p99 46 ms |
| And back to 12 | 7 to 25 | 74 s; 29 of 86,934 refused, p99 242 ms |
| A warm-up at 2,000 calls/s, straight after a new load | 4 or more | 1,103 of about 10,200 refused |
| `kills` again, begun when the machine looked quiet | 19 to 21 for the first 40 s, then 1 to 3 | 1,582 of 482,997 missed, all in the first 32 s, which had four kills. The other 16 cost no call |
| `cold_start` again | 1 to 2 | none of 19,860 missed; p99 23 ms |

Neither run of `kills` is clean. That the other work caused the misses is inferred from their times.

Once the machine was quiet, `kills` and `resize` ran once more, at b86924b, 2,000 calls/s and the default seed. Twenty kills missed none of 483,882 calls.
Growing took 45 s and missed none of 359,620, and shrinking took 57 s and missed none of 359,526.

## At d9b01fe

On another Zen 3 machine:

```sh
ledger='--ledger=--ledger-seed 90417'
bench/run product --quick --dir D "$ledger" --idle --classes mix A B C D whales
bench/run peers --quick "$ledger" --classes mix A B C D whales
bench/run product --quick --dir D "$ledger" --caches off --classes mix A B C D whales
bench/run product --quick --ledger='--ledger-seed 7731 --account-skew 0.5 --merchant-skew 0.8 --late-share 0.05'
bench/run product --quick --dir D "$ledger" --seconds 60
```

Rates are calls/s, and a failed trial is in parentheses. No answer was wrong. Each final hold had at least 100 answers a class checked exactly.

| Run | Probes of 2 s | Holds | p99.9, ms | Cores | Write p99, ms | Rows a call, M |
|---|---|---|---|---|---|---|
| Mix | 2000 4000 (8000) 5657 6727 7336 | (7336) (6669) 5557 | 249 | 23.2 | 103 | 1.27 |
| A | 5557 (11114) 7859 (9346) 8570 | 8570 | 123 | 22.3 | 37 | 0.11 |
| B | 5557 11114 (22228) (15718) (13217) (12120) | (11114) (10103) (8419) (6476) 4625 | 81 | 22.0 | 23 | 3.06 |
| C | (5557) (2779) 1390 1965 2337 2548 | 2548 | 46 | 21.3 | 19 | 2.90 |
| D | (5557) (2779) 1390 1965 2337 2548 | 2548 | 63 | 21.8 | 24 | 2.99 |
| Whales | (5557) 2779 (3930) 3305 (3604) | (3305) 3004 | 321 | 24.4 | 44 | 1.33 |
| Mix, caches off | (2000) 1000 1414 (1682) 1542 | (1542) 1401 | 254 | 24.0 | 32 | 1.26 |
| A, caches off | 1401 2802 5604 (11208) 7925 9425 10278 | (10278) 9343 | 246 | 23.2 | 77 | 0.11 |
| B, caches off | (1401) 701 991 1178 (1285) | 1178 | 328 | 24.4 | 30 | 3.04 |
| C, caches off | (1401) 701 (991) (833) (764) | (701) 637 | 276 | 26.2 | 34 | 3.03 |
| D, caches off | (1401) (701) 351 496 590 (643) | 590 | 329 | 26.5 | 33 | 3.02 |
| Whales, caches off | 1401 2802 (5604) (3963) 3332 3634 | 3634 | 436 | 24.6 | 48 | 1.16 |
| Mix, other skews | 2000 (4000) 2828 3363 3668 | 3668 | 94 | 21.8 | 25 | 1.13 |
| Mix, holds of 60 s | 2000 4000 (8000) 5657 (6727) (6169) | (5657) (5142) 4285 | 86 | 22.4 | 28 | 1.25 |

The mix with other skews had p50 22 ms and p99 61 ms. The hold of 60 s had 27 and 64 ms.

**The search may understate C, D and the other skews.** In each, an early probe failed, every later one passed, and the hold had a low p99.
The early probe may have met cold caches, and the search never goes above a failed rate. That is also why C and D have the same figure.
This was not tested by a second search.

**B is unexplained.** Its holds failed far below its best probe, while the one that passed had a p99 of 68 ms. The reasons for the misses
were not kept.
