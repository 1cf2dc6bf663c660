# Lists of keys over long windows

Figures are from a shared Zen 5 virtual machine at a load of 25 to 60 on 32 cores, so they are CPU time and not latency.

## The problem

A scan by key paid for the blocks of its window and not for its rows. The first scans of an old block decoded its whole key column.
The fourth built a key index and key-ordered columns in the cache, 14 to 22 bytes for every row of the block. Class E of `history` on `share`
held its 800 calls/s that way only while it had the cache to itself: 90 days took 0.7 GB of it. The 90 days of `hot share` are nearly three times as many rows.
A delete by key read the key column of every block while calls waited.

## The options

`long_list_bench` has one partition of the ledger for 13 months (35 M rows, 17.5 bytes each) and asks 200 accounts, drawn by activity, half of them with a
filter. Its disk is in memory. A row of the table is the window of all 13 months, in which an account has 266,000 matching rows on average.

| | Disk, bytes a row | First account after a restart, ms | The next 200, µs each | The same again, µs | Cache, MB | Erasing 21,000 rows, ms |
|---|---|---|---|---|---|---|
| Blocks alone, as before | 0 | 101 | 2,593 | 377 | 475 | 56 |
| A key index of row numbers; values from the blocks' cached columns (8a23d25) | 1.8 | 59 | 5,271 | 4,775 | 321 | 3.0 |
| **Row numbers and the columns in use, in key order** | 6.4 | 6.2 | 502 | 264 | 125 | 3.0 |
| Flat accounts (2,800 rows each): blocks alone | 0 | 88 | 2,539 | 186 | 496 | 59 |
| Flat accounts: **key files** | 6.8 | 3.2 | 89 | 18 | 28 | 2.3 |
| String keys: blocks alone | 0 | 538 | 8,078 | 769 | 609 | 486 |
| String keys: **key files** | 6.5 | 9.1 | 510 | 250 | 128 | 8.2 |

With key files, 3 to 6 ms of a first account and of an erase are the newest four blocks, which are in no file.

**Row numbers alone** save three quarters of the disk. But an ordinary account has about 30 rows in a block, in as many pages, so every block of the window is
still decoded, and each value is a cache miss. Its loop over rows was not tuned. Even a free one would leave the 59 ms and the 321 MB.

These were set aside without being built:

- **A key-ordered copy inside each block, or beside it.** It lives and dies with its block, which is simpler. But 13 months are then 270 files to open and
  two reads in each, and 2,800 on `hot share`. It would also have meant rewriting every block of format 1.
- **Blocks that span more time, sorted by key.** A wide call's edge of a few hundred rows would then be spread over a whole block.
- **Times in the copy.** They would add about 4 bytes a row, which passes the 26 that a node may take. Row numbers are needed anyway, for dead rows, and blocks are
  sorted, so a window is a range of row numbers. Finding it costs one page of the edge's block, which wide calls read too.
- **Slices for busy keys.** A cached row costs 0.6 ns to deliver, and the function took 7% of the scan threads' time in class E on `share`. Delivery and dead
  rows took about 25% more, and the rest is the same for any order. So slices could save a third at most, before their own cost of 1 to 3 µs for each slice that is added up.
  They would pay for an account with hundreds of thousands of rows in the window, which today costs about a millisecond for each million.

## On a cluster

Class E alone at 800 calls/s, with writes and replaces, on one core. No answer was wrong.

| | Scan threads, µs a call | The first seconds |
|---|---|---|
| `share`, blocks alone, the whole cache its own | 75 | not timed |
| `share`, first use, no files yet | 65 to 100 | none missed from the second second on, at a p99 of 736 ms in it |
| The same with no warm-up, at a load of 64 | 110 | 30 to 58% missed for 4 s |
| `share`, restarted with its files out of the page cache | 95 | none missed; p99 76 ms in the first |
| The same at a load of 64, which also doubled the loop's time | 120 to 170 | none missed; p99 49 ms in the first |
| The same while 5.6 GB were being copied on that disk | 90 | 64 missed in the second second |
| `hot share`, first use | 50 | 17% missed for 6 s, while 90 M rows were copied |
| `hot share`, restarted | 55 | none missed; p99 42 ms in the first |

So a warm order is no cheaper than it was with the cache to itself. What changed is that it needs a third of the memory, and that a cold one is cheap.
`share` takes 22.9 bytes a row in blocks and key files, against 16.5. Making the files costs about 50 ns a row, or 90 with string keys.
`keyed_bench`, which times class A of `recent`, gave 614, 640 and 669 µs a call before, and 486, 704 and 634 after.

## Smaller decisions

**A file outlives some of its blocks.** The scrub rewrites every block that has a replaced row, so under corrections a file of 32 blocks is never whole for long.
A file names its blocks by their checksums, and scans skip the rows of those that have gone. A rewritten block gets a small file of its own.

**Followers make them too.** Otherwise a failover would be a first use. That makes the disk's cost the same for every replica.

**Dead rows** were first one sorted list for each file, searched from whichever side was shorter. After an account of 139,000 rows was erased, that search was 60% of the time of
all other scans by key. A bitmap now takes over when the list is long.

**Erasing** in the `history` mix at 2,000 calls/s took 9 ms for an account of 3,400 rows, 25 ms for 139,000 and 298 ms for 2.9 M. A large table that is never read by key gets
files of row numbers alone for this. The slices of wide calls are a separate cost: they are patched for a small account, and made again for a large one.
