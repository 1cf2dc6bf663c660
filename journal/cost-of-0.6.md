# What the fixes up to 0.6.0 cost

b4b186c and f7a5004 ran in turn, three times each, with [the same commands](cost-of-0.3.md) as for 0.3.0, on one 32-core virtual machine (AMD EPYC) that ran nothing else.

| Run | Wait, s | `recent`: goodput, calls/s | p50, p99, ms | `history`: on time | p50, p99, ms | Host's µs a call |
|---|---|---|---|---|---|---|
| b4b186c | 21 | 9,431 | 238, 417 | 100% | 2.7, 13 | 294 |
| f7a5004 | 21 | 1,834 | 16, 27 | 92.3% | 9.3, 147 | 540 |
| b4b186c | 75 | 7,207 | 80, 137 | 100% | 3.3, 17 | 352 |
| f7a5004 | 45 | 8,000 | 130, 248 | 90.6% | 8.2, 76 | 552 |
| b4b186c | 117 | 8,000 | 156, 259 | 100% | 3.3, 21 | 339 |
| f7a5004 | 45 | 1,834 | 17, 28 | 87.7% | 10, 87 | 568 |

This is about [what 0.5.0 cost](cost-of-0.5.md), which also says what the figure 1,834 means. `history` does not hold 2,000 calls/s on one core, and `recent` kept its goodput in one run of three.
