# Scans by key, warm and cold

Figures are from a shared Zen 5 virtual machine at a load of 30 to 90 on 32 cores. The cluster had 12 nodes on six cores, 1,200
partitions with one replica each, and `day`. Runs in turn differed by more than the changes did, so both versions ran side by side.

## Where a class A call went

At 3,000 calls/s without writes, a call took 1,886 µs: 978 on scan threads, 656 on loops, 159 in handlers and reducers, and 91 in the
log and applying it. The guest had a quarter of the scan threads' time, and no function of ours had a tenth. Even free scans would
only halve the cost of a call.

## One pass instead of two

The prefetcher found every key's rows and threw them away, and the scan found them again. `KeyScan` keeps what it finds. It reads only
what is cached, and leaves any other partition to the ordinary scan, so it needs no code for loading or errors. With it came:

- **A Bloom filter of partition keys in each memory table.** Most listed keys have no row in the last minutes, and one cache line now says so.
- **Several partitions in one chunk**, for an `additive` stage, since most keys have under a hundred rows. The caps on rows and CPU are for
  each partition, so partitions are joined only while their rows together are within the cap, and only for functions that have been quick.
- **A counting sort** of the plan's keys by partition. The comparison sort had been 0.8% of the cluster's CPU.

| | Before (04f1846) | After |
|---|---|---|
| `store_bench`, 400 partitions: one key's day, µs | 1.60 | 1.27 |
| The same, filtered by risk | 1.87 | 1.55 |
| Scan threads at 800 calls/s, µs a call, three runs | 1,154, 1,187, 1,133 | 1,064, 1,105¹, 1,036 |
| The same with whales, at 200 calls/s | 4,178 | 3,831 |

¹ With huge pages from the start; see below.

The whole call did not get measurably cheaper in these runs. The newer build had other changes too, and its loops took 3 to 8% more.

## Why it is no more than that

Over three quarters of the samples in the two hottest functions lie on the prefetch instruction itself. A partition has about three
blocks, and each has its descriptors, its index slot and two to four columns on pages of their own. Moving prefetches out from between
the blocks' locks, and asking for the first line of every run in one tight loop, moved the samples and left their sum about the same.
We take this for a limit on page walks, which are nested in a virtual machine, but did not count them.

The next gain would have to come from fewer pages for a key: all its columns side by side, or fewer blocks. Neither was built. Nor were
cached partials for lists: every partition would still be probed for new rows and for the window's edge, and half the calls have a filter.

## Cold

After a restart, 4 s of 200 calls/s took 7.0 s of CPU. Building key indexes was 19% of it, and the scan threads' time in the kernel,
mostly page faults, 23%. The cache takes 22 bytes a row for this class.

- The key column is usually stored with a dictionary. The index is now a counting sort of those codes, with one hash for each key and not for each row.
- Columns are put in key order after they are narrowed, not as 64-bit values.
- Scans that want parts of one block load them in turn, where each used to decode its own. Writes do not wait for that turn.
- A large block behind a few small ones no longer counts as old, and an old one gets its index after three scans, not six.

In `store_bench`, the first 50 scans of a partition fell from 2,018 to 1,403 µs. On six cores, 14% of those 4 s of calls missed before
and 15% after, so the cost of decoding was not why they missed.

**They were refused for work that did not exist.** Nearly all misses were `overloaded`. Hosts priced their queues at the first guess of 200 µs
a partition, and then at what the first cold orders took, although the orders behind those would find the cache warm. An order that read
blocks now counts only once such orders have kept coming for 2 s, as they do when the cache is too small, and the first guess with keys is 20 µs.

| On time in the first 2 s after a restart; 4 nodes on four cores, 240 partitions, 18 M rows, 300 calls/s | Before | After |
|---|---|---|
| Class A | 83%, 84%, 73% | 100%, 100%, 100% |
| The mix | 82%, 79%, 83% | 82%, 100%, 100% |

In the run with 82%, calls did wait until their deadline; the machine's load was about 120.

A planned hand-over need not be cold at all. `heat()` names the columns and times that a leader has cached, and `warm()` loads the like
on its successor. The heat comes from the leader because a node that has just restarted has seen no scans.

## What did not help

**Huge pages from the start.** A node allows them only above 192 MiB, so a cache that fills at once gets small pages. With them allowed early,
three quarters of a node's memory was in huge pages, and warm scans were no faster. The cold start got worse, at 8.9 to 10.1 s of CPU, of which
about 40% was clearing pages. This machine hands free huge pages back to its host, which is the likely cause.

**Compaction at the lowest priority.** Merging costs 150 ns a row, so the largest merge takes about 20 ms, during which a scan on the same
core gets about a quarter of it. One node on one core, with 12 partitions, 500 calls/s and 8,000 rows/s, had a p99.9 of 7 and 95 ms as shipped,
and 27 and 23 ms with its storage threads at niceness 19. Without writes it had 32 ms, so the machine's noise decided, and nothing was changed.
