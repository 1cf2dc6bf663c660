# Each class against the peers: every trial

These are the trials behind [the published tables](../docs/performance.md#each-class-and-the-peers). They ran once, at d9b01fe, on one
32-core AMD EPYC (Zen 3: family 25, model 1) virtual machine, in this order:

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
