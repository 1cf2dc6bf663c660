# Overload with clients that retry at once

These rules were [replaced by one window for each flow](admission.md).

All figures are single runs of `bench/scenarios --only overload`: 12 nodes, `day`, 28 cores of an idle AMD EPYC virtual
machine, and three times that commit's goodput offered for 15 s. The client retries every refusal at once until 800 ms after
the call was due, and gives each retry a fresh deadline, so the server cannot see that a retry is nearly worthless.

| Commit | Goodput | On time in the storm | Attempts for each call | Last disturbed, after the end |
|---|---|---|---|---|
| One threshold on the backlog (65aa21b) | 805 | 156 calls/s, 19% | 11.9 | 2.4 s |
| Early retries wait and give way (ff576ff) | 2,000 | 1,573 calls/s, 79% | 2.3 | 1.2 s |
| A share that falls with the backlog (372dbf1) | 1,676 | 1,440 calls/s, 86% | 2.4 | 1.8 s |

The goodput rose between the first two rows because of [cached partials](avoiding-work.md), which also changed the mix of costs. The
second is from a 6 s hold and the third from a 60 s one, which gives less, so their shares do not compare.

## A quick refusal feeds the storm

At first 2,400 calls/s became 28,600 attempts/s. Each attempt is parsed, hashed and forwarded to a coordinator, and most calls
ended as `slow_coordinator`. Those that were admitted had often used up their time in retries.

The client picks another node for each retry, so only the coordinator sees them all. It now remembers refusals for a second,
the `Retry-After` that it gave. While the route still refuses new calls, an early retry waits for up to half a second and is
then refused. That bounds the attempts, and gives the capacity to calls that have all their time left. A first refusal is as
quick as before.

Not built: delaying every refusal, which would also slow clients that behave; and a budget of refusals at the entry node, which
cannot tell a first attempt from a tenth.

## One threshold overshoots

After that, the cores were busy but up to 800 admitted calls a second missed their deadline, and the seconds swung between 1,067
and 2,235 on time. The median answer took about 550 ms where the threshold is 280 ms. Below the threshold all calls got in, at
three times the capacity, for as long as reports took to arrive.

Now, once a route has refused, each call draws its own threshold between a fifth and seven tenths of the usual one (ff8c9d9). The
admitted share then falls smoothly with the backlog, and the queue settles where that share equals the capacity. Until the
first refusal the usual threshold applies, so a steady load near the limit loses nothing.

Between the storm's first and last seconds, refusals were then the main misses, and the median answer fell to about 370 ms. But no more
calls were on time than before: the waste had not been the limit. The target of 90% is still missed. The first second, with its longer
backlog, held 868 calls, and the others 1,481 on average.

## A second round, at three times the goodput

Single runs of the same scenario, each on another machine of one kind, some with much time stolen by their host. Each goodput is from
a hold of 8 to 15 s. The product became four times faster after the first row, which moved the limit from the hosts' workers to the
coordinators' loops. So the rows show what went wrong, and are no clean comparison.

| Commit | Goodput | On time | First second | Admitted and missed | First refusal p99, ms |
|---|---|---|---|---|---|
| Surges, and retries held at the entry (bb3e970) | 1,334 | 112% | 122% | 134 | 48 |
| The same on the faster product (fa67913) | 5,500, assumed | 84% | 124% | 1,333 | 92 |
| A young queue counts less (26a38f6) | 5,188 | 62% | 63% | 2,925 | 804 |
| Running calls bounded, no throttle (551e364) | 5,095 | 82% | 112% | 4,413 | 809 |
| A lower bound in a surge (4c6effb) | 5,095, from the row above | 122% | 102% | 3,837 | 812 |
| The same with `coordinators=8` | the same | 112% | 133% | 3,404 | 814 |

The last two shares flatter: that search had 99.8% on time at 6,727 calls/s, and 6,241 a second is 93% of that.

**Fewer attempts.** An early retry used to wait half a second at the coordinator, and so came twice. Now the coordinator refuses it at
once, and the node that it entered through holds it. Attempts for each call fell from 2.4 to 1.6. A retry through the node that
gave the first refusal is not hashed or forwarded at all. A first attempt still is, as is a retry through another node: only the
coordinator can tell them apart, and a list of accounts is about 6 KB. Releasing all held calls at the storm's end cost 1,333 misses in one
second (fa67913), so one with under half its time left now stays held.

**A surge is not a failover.** Hosts capped a reported wait at the age of the queue, which spares the burst after a failover but halves
the truth in a threefold overload. They now report both. The coordinator uses the full figure only when calls come at over twice the rate
that it has been admitting. At the usual rate, it allows what recent calls had to spare. In full, the figure was too high on a cold
cluster: 691 calls of a second were refused while p99 was 123 ms. So it counts for at most three times the queue's age.

**The throttle is gone.** It cut the rate until the loop rested, and a loop that is refusing a storm does not rest: 3,100 calls/s
got in, at a median of 90 ms. We inferred that cause, and added the metric of causes afterwards. Now a loop without rest may have as many calls of a route
running as end in a fifth of the deadline, or 65% of it outside a surge. With 35% in a surge, the median was 450 ms and calls were late throughout.

**Still missed.** Most of the admitted calls that miss do so in the first second, and they are over 1% of the refusals, so the p99 of a
first refusal is the deadline. Probably they wait in the loops' queues before the coordinator sees them. The next step is to measure that
time. Classes C and D also keep a larger share than A and B, since each route is judged alone.
