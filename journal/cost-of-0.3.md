# What the fixes of 0.3.0 cost

b4b186c and 01cc060 ran in turn, three times each, on one 32-core virtual machine (AMD EPYC) that ran nothing else. No checked answer was wrong.
Its host was busy, so each row gives how long the cores waited for it during both mixes. The seeds differed between runs.

```sh
bench/run product --quick
bench/run product --size share --mix history --rate 2000 --seconds 20
```

| Run | Wait, s | `recent`: goodput, calls/s | p50, p99, ms | `history`: on time | p50, p99, ms | Host's µs a call |
|---|---|---|---|---|---|---|
| b4b186c | 524 | 1,834 | 17, 33 | 100% | 3.1, 18 | 323 |
| 01cc060 | 510 | 5,657 | 91, 284 | 77.0% | 14.6, 536 | 648 |
| b4b186c | 54 | 9,514 | 137, 269 | 100% | 3.0, 16 | 316 |
| 01cc060 | 33 | 8,000 | 128, 242 | 100% | 3.7, 27 | 372 |
| b4b186c | 22 | 8,724 | 88, 168 | 100% | 3.2, 20 | 344 |
| 01cc060 | 240 | 6,608 | 98, 223 | 99.2% | 4.6, 183 | 500 |

In the quietest pair, goodput fell by 16% and a `history` call cost a host 18% more. `history` was worse in every pair, and held 2,000 calls/s in only one run of three.
The noise is too large to size the cost, and no fix was timed by itself.
