# Sums of blocks that keep changing

**Problem.** The simulator's seed 56 took 31 CPU-seconds where others take 5, and under the address sanitizer it passed the limit of 300. It draws blocks of 8 rows, five replicas, 74 families and rows in random order.
Sorting blocks apart rewrote 22,000 of them in a minute, and every replica made the sums of each. A real host meets the same when it is loaded out of order. The limit and the seed stayed as they were.

| Change, each on top of those before | Seed 56, CPU-s | |
|---|---|---|
| None | 31 | 102 million allocations, of 307 GB |
| Room reserved in the writer's and the legends' vectors | no gain | The allocations are spread over 40 places |
| A thread keeps the columns into which a function emits, and a run's inputs are as long as its rows | 27; 253 under the sanitizer | Each of 591,000 runs had taken 410 KB. 29 GB are left |
| [Large series only on demand](large-tallies.md) | no gain, within the noise | 30,000 of them became 5,000 |
| **A follower's new blocks wait for its check, every ten seconds** | **19** | It had started again once it was four blocks behind. Half as many blocks were read for the coarse families |

These are single runs on a busy machine, where the same program varied by a fifth.

A follower still makes the common families' sums of each block as a merge writes it, and catches up at once when it is told that it will lead. So a failover during such a load finds rare filters up to ten seconds behind.

**Wrong guess.** The profile showed `malloc`, so we first trimmed small allocations. The cost was the amount of work, and a counter of blocks made showed that in one run.
