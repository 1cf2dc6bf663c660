# After a spell: the window, and a robbed gateway

## The problem

On 300 machines with a month of rows, 95.6-98.0% of the peak was on time while hosts were 60% idle. Misses came in spells that outlasted their cause by 2-3 s. Over half of them followed one gateway that had 50-55% of its time stolen.

A call there takes 60-120 ms without any queue, for its hops, the merge and the publication. That is a third to two thirds of the wait at which [the window](one-admission.md) aims in an overload. So a window that had shrunk grew by about a third
in each round trip, the calls that had waited meanwhile were refused, and each refusal renewed the overload. A host that stalls is also last time after time, so its lag [was not excused](repeats-and-loops.md#one-of-300-hosts-is-always-slow).

## The window

The model is the real `Admission` at 333 calls/s, with a wave every 60 ms, a random tail, a fixed time of 60 or 120 ms, and a bad host every 6 s. It has no repeats, and its host drops no overdue work. A cell has the calls missed of 20,000, as the mean of three seeds, for the two fixed times.

| The host | Stops for up to 380 ms, for 4 s | Up to 480 ms | Does 60% of the rate, until a loan after 1.5 s | 40% | 60%, and no loan helps |
|---|---|---|---|---|---|
| No admission | 0; 0 | 0; 0 | 46; 283 | 1,566; 1,907 | 14,311; 14,834 |
| Before | 2,641; 9,497 | 8,465; 12,958 | 723; 2,512 | 3,796; 6,580 | 7,768; 8,279 |
| A: the window gets its last calm size back, once | 1,437; 3,991 | 6,207; 11,667 | 276; 800 | 2,558; 3,498 | 8,029; 8,482 |
| A, and B: one host's lag is excused below twice that size | 0; 56 | 410; 6,111 | 127; 854 | 2,319; 3,648 | 7,919; 8,103 |
| **A and B, but not within a second of a refusal** | 0; 280 | 653; 11,602 | 127; 858 | 2,388; 3,700 | 8,107; 8,498 |

The simulator decided the last row. `theft-high` is `tallysim --overload 60 --fleet --goodput 440`. `spells` has 90 hosts with `--gateways 6 --goodput 400 --shared-machines 2200`, where a robbed host is far beyond full. The last row ran on later code than the others.

| Missed, by seed | `theft-high`, of 8,500 | `spells`, of 6,000 |
|---|---|---|
| Before | 406, 129, 247, 244 | 584, 418, 100, 221 |
| A | 171, 163, 86, 208 | 484, 579, 127, 223 |
| A and B | 14, 54, 45, 11 | **1,188, 640, 1,070, 230** |
| **Not after a refusal** | 0, -, 5, - | 671, 601, 92, - |

So a host that stalls costs far fewer calls, and one that is full costs as many or a fifth more. The rows with B also had the stricter margin below.

| Failed | Outcome |
|---|---|
| Giving the size back whenever a call is quick | A lasting shortage oscillated, and missed 12,000 in place of 7,700 |
| Counting the returned places as the window's own | They fed the next calm's size. That looked better in the model, and had no bound |
| Judging *quick* by the calm's own wait | Its slow mean was too low for seconds after a start, and then nothing came back |
| The larger of two seconds as the calm size | A storm's first moments counted as calm, and its queue passed 400 ms |
| The margin of an overload as soon as the line is three windows long | A storm's p99 fell from 643-711 to 566-649 ms in four seeds, but a modest principal lost 12 calls in one of six |

## A robbed gateway

Its loop needs 45% of a core at the peak, so with half of its time stolen it is full. It is never stopped for long, and the catalog's leader found it slow after 5-6 s, or never.
Gateways now tell each other in their heartbeats how busy their loops are. One that is at 75%, and half as much again as most of its peers, hands over. A fixed bound alone would move all groups in a storm.

**No gain is measured.** A unit test shows the hand-over within a second. The simulator's `gateway-robbed` missed 8 and 31 calls with the rule, and 2 and 33 without: its slow loop has long turns, which the older rule for stops already sees.
One window still serves all coordinators, so until the hand-over a slow one delays the calls of the others.

**It was taken out again,** since [two](bugs/rolling-restart-misses-calls.md) [fault tests](bugs/slow-machines-make-calls-late.md) failed with it. 0ba8c4ba has the code. It acted 65 times in [the second run on 300 machines](month-on-300.md), so it is worth timing there with and without.
