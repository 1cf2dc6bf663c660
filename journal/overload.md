# Overload with clients that retry at once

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
