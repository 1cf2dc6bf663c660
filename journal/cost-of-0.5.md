# What the fixes up to 0.5.0 cost

b4b186c and e23e0e2 ran in turn, three times each, with [the same commands](cost-of-0.3.md) as for 0.3.0, on one 32-core virtual machine (AMD EPYC) that ran nothing else.
No checked answer was wrong.

| Run | Wait, s | `recent`: goodput, calls/s | p50, p99, ms | `history`: on time | p50, p99, ms | Host's µs a call |
|---|---|---|---|---|---|---|
| b4b186c | 5 | 9,431 | 134, 290 | 100% | 3.2, 22 | 349 |
| e23e0e2 | 78 | 8,000 | 124, 229 | 92.2% | 10, 76 | 542 |
| b4b186c | 53 | 9,514 | 137, 252 | 100% | 3.3, 26 | 359 |
| e23e0e2 | 6 | 1,834 | 16, 26 | 91.6% | 7.8, 81 | 543 |
| b4b186c | 44 | 7,207 | 71, 127 | 100% | 3.6, 24 | 364 |
| e23e0e2 | 23 | 1,834 | 17, 27 | 92.9% | 11, 92 | 538 |

`history` no longer holds 2,000 calls/s on one core, and a call costs a host half as much again. `recent` lost 15% of its goodput in one pair, and came out at 1,834 in two.
That is the highest value that the search can give once its first probe, at 2,000 calls/s, has failed. The probe probably falls into the checks of `additive` stages after the deploy, but that was not traced.
d0bcc98 gave 1,834 in all three runs, against 7,859 to 8,724.
