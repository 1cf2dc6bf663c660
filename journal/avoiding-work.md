# Avoiding work: cached partials

On the mix, guests took 38% of the CPU and scans 30%, nearly all in wide calls. Hundreds of those a second read almost the same
last 30-90 minutes, and the half without a filter holds about 72% of the matched rows.

Figures are from `order_bench` unless they say otherwise: the hosts' CPU for one call over 1,200 partitions, in ms, with each call
run both ways in turn in one process. It leaves out messages, top-K rounds and writes. The machine (Zen 5, virtual) was shared.

## Options

| Option | Estimate | Outcome |
|---|---|---|
| Partials of blocks or time buckets | Late rows land all over the last hour and blocks are merged every few seconds. A partition's hour is only 3,800 rows, so merging its partials costs about what scanning does | not built |
| Partials of a host's whole order, plus the rows since | Removes most rows of unfiltered calls | **built and kept** |
| The same on a fixed grid of start times | A miss must run twice, for the grid's range and for the edge | not built. Keeping an order's own partial makes a miss nearly free |
| Shared scans | At best the scan's 4.2 µs a partition falls to 1.1 ([scan-speed.md](scan-speed.md)), for filtered calls too. But guests pull their rows, so several would have to be suspended on one worker, with 800 KB tallies evicting each other, and it gains only once calls queue | [built later, and slower](table-copies.md#shared-scans) |
| Plans with keys | Class A is 6% of the CPU, and mostly the fixed cost of a partition, which a hit pays too | not cached |
| Dictionary codes or narrower values for guests | About 1.3 of 4 ns a row in class C | not built |

## Finding the rows since

Blocks are sorted by time and forget when a row arrived. But a new row either lies beyond all earlier times, where a range finds it,
or is late, and only 2% are. So a table copies its late rows, only while a cache watches it, and a hit scans three short stretches.
Any removal starts a new epoch, as minimums and sketches cannot be subtracted from.

## Local tops

A top of accounts is cut off in the guest, so two of them cannot be added. A host's whole tally would have some 250,000 keys, and cost
more to merge than to scan. Instead a base holds 32 times the keys asked for, the further rows are tallied whole, and the sum is used
only if no key beyond the base can have caught up. That failed for 0.1% of orders, which then scanned everything. With no skew it
would fail far more often, so a plan that keeps failing rests.

## The first version gained little

| Class, no filter | No cache | First version | Kept |
|---|---|---|---|
| B | 8.8 | 3.8 | 4.0 |
| C | 16.6 | 15.1 | 4.9 |
| D | 20.8 | 16.2 | 12.3 |
| All wide calls, half of them filtered | 11.9 | 9.5 | 7.7 |

The first version's run was separate, with 11.6 for no cache, and had a shorter warm-up: 82-94% hits against over 90%. Another run
of the kept version gave 8.8 for C and 11.0 against 7.8 for all. The guess had been that rows were the whole cost. With about a twentieth of
them left, C's time went to putting every further key into the guest's index of leaders and again into the host's, and D's to rewriting the
base key by key. Now the guest lists the keys, the host indexes only the smaller side, and the base's arrays are copied whole and patched.

Filtered calls cost the same as before (6.8 ms for B by amount, either way): their values seldom repeat. The exception is C by country,
which repeats often enough to be kept and seldom enough to miss, and pays for the deeper top: 9.1 against 7.0.

On a 12-node cluster at 1,500 calls/s, the first version cut the rows given to functions from 1.1 M to 0.4-0.5 M a call, with 72% of admitted
orders hitting. Its CPU could not be compared there: the machine was so oversubscribed that both sides refused calls.

## What is left

A hit still costs 3 µs a partition, in cache misses. A fifth of that is the search for the edges, where a block's thin tail of late rows defeats
interpolation. Running those searches to their end in the prefetcher (f5ef14c) took B's hits from 0.45 to 0.41 of an uncached call and left
the total within the noise, so it was removed. Filtered calls were now the larger part: see [table-copies.md](table-copies.md).
