# What the fixes of 0.3.0 and 0.4.0 cost

b4b186c and 269ed66 ran in turn, three times each, with [the same commands](cost-of-0.3.md) as for 0.3.0, on one 32-core virtual machine (AMD EPYC) that ran nothing else.
No checked answer was wrong. Its host was busy: b4b186c had a fifth of the goodput that it had in its best earlier run. The search for the goodput gave only two values.

| Run | Wait, s | `recent`: goodput, calls/s | p50, p99, ms | `history`: on time | p50, p99, ms | Host's µs a call |
|---|---|---|---|---|---|---|
| b4b186c | 721 | 1,834 | 126, 258 | 90.3% | 12, 290 | 550 |
| 269ed66 | 253 | 917 | 21, 38 | 75.4% | 55, 764 | 661 |
| b4b186c | 190 | 1,834 | 31, 64 | 96.4% | 6.4, 70 | 441 |
| 269ed66 | 55 | 917 | 18, 33 | 75.3% | 66, 711 | 666 |
| b4b186c | 126 | 1,834 | 25, 47 | 84.8% | 98, 683 | 584 |
| 269ed66 | 44 | 1,834 | 24, 84 | 81.4% | 25, 738 | 619 |

`history` was worse in every pair, though 269ed66 waited less for its cores, and a call cost a host a fifth more at the median. Neither commit held 2,000 calls/s there.
`recent` had half the goodput in two pairs of three. No fix was timed by itself. The checks of whole windows, which come before any reuse, are the likeliest cost of `history`.
