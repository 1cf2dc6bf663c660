# Row layout: stored by time, cached by key as well

## The problem

Two scans matter, and they want opposite orders. "Everyone, the last hour" reads about 3,800 rows of a partition that gains
91,000 a day. "These accounts, all day" reads one key a partition, with 600 rows on average and up to a fifth of the
partition. The disk allows 24 bytes a row, which is one copy.

## Options

All three were built into `store_bench` (`src/partition/rival_layouts.h` at 18282c5, removed in 210cb50): 1,200 partitions of
a day each, visited at random by 8 threads, reading amount and kind. The figures are CPU time a partition, without the
prefetch hint, on a machine that was busy with other work. The two single layouts skip the memory table and the chunk's header,
which favours them.

| Layout | All keys, 30-90 minutes | One key, 12-24 hours |
|---|---|---|
| By time, with a list of rows for each key | 5.0 µs | 8.2 µs |
| By key, then time | 92.9 µs | 2.9 µs |
| **By time on disk, and by key as well in the cache** | **5.0 µs** | **2.9 µs** |

By time alone, a key's rows are a cache line apiece in each column, and a miss costs 170-330 ns here. By key alone, the last
hour is a filter over the 8-byte times of every block that it touches. Smaller blocks would help that, at the price of one
key look-up a block for the other scan; this was not measured.

The choice costs memory and a cold start, and no disk. With every scan of the benchmark run, the cache held 4.6 MiB for each
partition's day. Building a day's key index and four columns in key order took about 3 ms.

## What follows from it

- **Two forms of a column.** On disk it is bit-packed in frames of 128: 17.5 bytes a row for the ledger, key filter included.
  In the cache it is whole bytes (0, 1, 2, 4 or 8) above one base, which one vector instruction widens. Three-byte values would
  save about 15% of the bytes that the mix reads, by calculation, and were not built.
- **The memory table has no key index.** It has the same column form as a block and is sealed at 256 rows when writes are
  light, so a vector pass over its keys replaces a concurrent hash table. Publishing a version is one allocation.
- **Blocks are born in memory**, and only a checkpoint writes files. A bulk load seals hundreds of small blocks a second, and
  most are merged away before they would have been synced.
- **String codes are shared by a node**, for the first 255 values of a column. A chunk can then span blocks with no table of
  translations, and a filter is turned into codes once a call.
- **Write ids are rows** of two hidden tables. A client that keys every write makes 19,000 ids a second, to be kept for a day.
  As rows they get the blocks, filters, expiry and snapshots that already exist.

## Wrong guesses

- *Deriving the key order on first use is always worth it.* One key's history over 2,000 hours (7 M rows in the partition) took
  277 ms and left 124 MiB in the cache, to return 1,278 rows. Older blocks now serve their first six scans by key straight from
  the frames: 29 ms and 8 MiB.
- *Followers cache nothing.* Parallel loaders send ascending ids out of order, so primary-key checks indexed many recent blocks,
  and compaction then warmed their successors with the same columns. A node held 437 MB of cache after loading `day`. What no
  scan has read is now evicted after 3 to 6 s: 54 MB at the end of the load, and none soon after.
- *Blocks arrive roughly in time order.* An export that is sorted by account gives blocks that each span all times, and no
  range can skip any. Compaction now sorts up to eight such blocks apart at a time. In a test with 400 of them, about 13 covered
  the worst time afterwards, for at most four more rewrites of each row.
- *A Bloom filter's false hits are harmless.* With every write keyed, each passes some block's filter now and then, and that
  indexed the block: two partitions of over a million write ids held 67 MiB of cache, at 5.4 µs a write. A small write now checks
  such a hit against the stored key columns: 9 MiB and 7.1 µs. With no room to cache filters either, a write takes 39 µs.
