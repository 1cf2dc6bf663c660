# Loops, repeats and loads at the door

Five faults of [the one admission](one-admission.md). The simulator's figures are from `tallysim --overload 12`, where a capacity of about 2,050 calls/s is bound by scans, and one of 550 to 700 by relays.

## A route that loops closed the door

On a slow machine, eight endless loops in one service's handler got another service's calls refused. A call that times out takes a place and leaves none, and a kind that never finishes keeps its guessed cost and goes first in its principal's line.
After some 56 timeouts the window had no room for a burst. The innocent route still passed as *quick*, until one of its calls took 125 ms. It could then never show again that it was quick.

| Try at reproducing it | The old rule failed |
|---|---|
| 4 to 20 busy loops on the nodes' two cores | 0 of 10. The kernel favours threads that sleep, and the test was over before 56 timeouts |
| All nodes stopped for 30 to 140 ms at a time | 0 of 12, for the same reason |
| The same, with a client that makes 20 calls a second | 2 of 14, and the new rule 0 of 14 |

The unit tests' model has the case without luck (`NorOneThatIsNotQuick`).

| Option | Verdict |
|---|---|
| Learn a cost from failed calls | Not built. One such call would then fill a window of cheap ones for its whole deadline |
| A probe for any idle kind, quick or not | Kept, but it serves only one call at a time |
| A circuit breaker: one call at a time for a kind that fails | Not built. Parallel calls would get `503` in place of the `422` that names their fault |
| **A window and a line apart for kinds that finish nothing** | Kept. Their running and waiting calls move with them, so an outage no longer wears out the main window's trust either |

## Late answers in a plain storm

On a rack, a tenth or more of a storm's calls were [answered late](cost-of-0.9.md#the-new-admission-on-a-rack). The simulator's client did not repeat silent calls, and showed none. Given the benchmark's repeats at 400 and 800 ms, it did.
A key has one lot at every door, but the doors' cuts among the lots differ and wander, and each attempt stayed in line for 425 ms. So a call had 1.2 s at three doors to win, and a win after 600 ms was wasted.

Doors now tell the coordinators which keys wait, in four bytes each, and a repeat goes last. Calls that have waited for half of the target go after fresh ones. The two were not measured apart.

| 5,400 calls/s for 10 s | On time, and in the worst second | Late |
|---|---|---|
| No repeats, before | 2,110; 1,832 | 0 |
| Repeats, before | 2,014; 1,404 | 1,977 |
| Repeats, after | 2,098; 1,904 | 1,067 |

We take the remaining late answers for repeats that start when the storm has ended and there is room, as what is on time is the same as without repeats.

A cut that moves slowly, as DAGOR's level does, was not built: among 50 principals each would need its own, from 40 calls a second. Nor was a refusal before 400 ms, which only moves the third attempt to clients that retry.

## A modest principal beside a greedy one

With relays as the bottleneck, a principal with a quarter of the capacity lost 8 to 39 calls in some seeds. A trace showed three things. One door's window had drifted to half of the others'. Windows swung by a factor of two or three, as calls end in waves.
And the modest principal was charged twice as much for the same calls, because hosts report wall time, and its orders run first, while the loop is still busy with their wave.

| Change, each on top of the last | Seeds with a miss | The worst p99 |
|---|---|---|
| None | 1 of 6 | 525 ms |
| A kind's cost spans a second of calls, and not 32 | 2 of 10 | 466 |
| The window's slack grows with the running calls' cost, up to 5 ms | 0 of 10, but calls of 400 ms ran two at a time | 507 |
| That slack only for calls under 12 ms | 1 of 10 | 570 |
| **A principal may save up one target of CPU** | 0 of 10 | 344 |

So the middle steps showed no gain that ten seeds can tell from luck. Charging CPU time in place of wall time was not tried.

## One of 300 hosts is always slow

On 300 machines, nine hosts in ten had answered after 40 ms, and the last one, another each time, after 100 to 200 more. The door took that for a queue, and let 200 to 300 calls of 2,000 a second pass.
That wait now counts as the call's own work, less the share that this host has had in such waits lately. So a lone host that is full is not excused, and a storm still waits under 400 ms behind it.

In the unit tests' model, with 100 to 300 ms of such luck at a third of the capacity, 304 of 5,281 calls were on time before, and all after. In the first 3 s of a true storm there, 60 to 80% of the capacity held, and over 90% later.
It was not the fleet's whole trouble: a dozen machines with 30 to 45% of their time stolen were truly full, which only moving their leaders mends. Several such hosts share the excuse, so their queues can reach twice the target.

## A load beside calls

The plan was to admit bulk writes by the replicas' delay in applying them. But applying runs above the scans, so we expected that delay to stay short while calls starve, and went by the calls' own wait. It is capped at the time of nine hosts in ten, for the reason above.

| Rule, in a model of one host with eight bodies in flight | Outcome |
|---|---|
| Double the pause for each byte every 200 ms while calls wait | Calls still waited up to 1 s, and in some cases the load got under a third of the spare time |
| Go at the floor at once while they wait, and lengthen the pause by half for each spell | Waits under 250 ms. Where one body alone causes a spell, the load stayed near its floor |
| **The same, counting only spells of twice the wait** | Waits under 250 ms once settled, and over half of the spare time |

The bodies that are in flight when a load begins are not spaced.

## Not measured

No rack ran these changes. So the storms of a crowd and after a restart, the pace of a load, and the faults at the peak have no new figures from real processes.
With relays as the simulator's bottleneck, a storm keeps 85% of the goodput of 703 calls/s, and 66% in its worst second. Its test assumes 420.
