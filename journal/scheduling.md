# Scheduling orders on a host

## One instance for many partitions

A fresh instance and a partial for each of 1,200 partitions means 1,200 tallies to write out and merge. A stage may instead let
one instance take several partitions (`combine`). Guests pull their rows, so a function keeps ordinary local state and can join
inputs; the price is that a scan cannot be suspended, which rules out a simple shared scan.

## Splitting fed the load

An order was spread over idle workers whenever it looked longer than 3 ms, and a worker moved on after 20 ms. But four instances
of top-merchants cost 1.9 ms on a host against 0.8 ms for one. Under load orders looked longer, so they were split more, so they cost
more. Twelve nodes also ran 84 scan threads on 32 cores.

| 12 nodes on 32 Zen 3 threads, `day`, one 4-5 s run | Before | After |
|---|---|---|
| Class D, calls/s on time out of 500 | 176 | 485 |
| The mix at 1,000 calls/s: cores, p99 | 28.3, 452 ms | 19.6, 38 ms |

"After" splits at 3 ms only when the order is alone on the host, else at 25 ms, has 60 ms slices, and runs no more scans than the
pool is wide. It also has the SDK's new tables, so the gain is not all scheduling. Sizing nodes for 3 cores instead of 5 changed nothing
beyond the noise.

## A cold leader looked like overload

On 300 machines at 2,000 calls/s, a 3 s pause of one host brought 821 refusals, a power loss 141, and the return of a node 737.
The first order on a new leader is slow, it became the estimated cost, and the burst queued behind it multiplied that. Now a slow
sample counts only after three in a row, and a queue is reported as no longer than it has lasted. The same faults then brought no
refusal; 87 calls were late after the pause and 4 after the power loss.

## Handlers need a share too

Eight clients of a handler in an endless loop made another service miss 24 of 63 calls, because only per-partition functions went
through the fair scheduler. Handlers and reducers now do as well.
