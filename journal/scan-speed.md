# Scan speed: a matter of cache misses

Figures are CPU time a partition from `store_bench` with 1,200 partitions of a day, unless they say otherwise. The machine (AMD
EPYC, Zen 5, virtual) was shared, at a load of 15 to 60 on 32 cores, so variants were run in turn within one process and only
figures of one table compare.

## The floor

A small program measured one dependent miss at 170 ns on huge pages and 330 ns on small ones, over 1 GiB, and 8 KiB streamed
from memory at 0.7-0.9 µs. An hour of amount and kind is 3,800 rows of 5 bytes, or 19 KB, so the floor is about 1.7 µs. With all
of it in the CPU's cache (12 partitions), the same scan takes 1.1 µs.

## 1. The chain of pointers

The first version took 6.3 µs for that scan and 4.2 µs for one key's day. Under 40% of a filtered scan's profile was in the vector loops.
The rest was some twenty misses, each waiting for the last: version, layout, segments, block, cache entry, column, three or four
probes of the time column.

Flattening those structures would save a few links. Instead `Prefetcher` walks the chains of the next 16 partitions in step, one
link at a time, and throws its work away. The scan proper is unchanged and finds everything in the CPU's cache.

| Scan | No hint | Hinted |
|---|---|---|
| All keys: amount, kind | 6.3 µs | 3.8 µs |
| The same, filtered by risk | 10.0 µs | 6.2 µs |
| One key | 4.2 µs | 2.0 µs |

When everything is in the CPU's cache already, the hint costs 0.25 µs a partition.

## 2. Short streams

A run of a few KB ends before the CPU's own prefetcher has got going, and each column started with a full miss. Runs are now cut
into pieces, and the next piece of every column is requested before the current one is copied. These figures include a stand-in
for the guest, of about 2 µs for all keys unfiltered, so that overlap with it shows.

| Piece, and rows fetched by the hint | Amount, kind | By risk | By country | Merchant, amount |
|---|---|---|---|---|
| 2,048 with nothing ahead, 128 | 5.00 | 5.42 | 4.04 | 6.26 |
| 2,048, 128 | 4.50 | 4.51 | 3.16 | 5.49 |
| 512, 128 | 4.39 | 4.23 | 3.08 | 5.16 |
| **512, 512** | **4.19** | **4.00** | **2.90** | **4.99** |
| 256, 256 | 4.62 | 4.45 | 3.28 | 5.21 |

## 3. Grouping

Grouped rows cost 26-32 ns each, much of it in mispredicted branches: whether a key is new is a coin toss. A hash table without
that branch, and one pass that notes the few groups that late rows left unsorted, brought it to 21 ns. It is still the slowest
scan by far.

## What did not help

- **Huge pages for the cache.** In isolation they cut a cold 8 KiB copy by 40%. In a 12-node cluster, doubling a node's huge
  pages (227 to 463 MB, by turning off the allocator's purging) left the scan's share of the profile at 0.57 of the guest's both
  times. The prefetches seem to hide the page walks too. The cache has no arena of its own.
- **Prefetching into the second-level cache only.** No faster than into the first.

## Where it stands

On the mix at 12 nodes the scan is 20% of the cluster's CPU and the guests 37%. About two thirds of the scan is moving column
data, so the next gain would have to come from fewer bytes or from calls sharing a scan.
