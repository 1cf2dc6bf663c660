# Edges and dead rows beside stored sums

## The problem

[Stored sums](../docs/internals/formats/sums.md) cover whole steps of sealed blocks. A call must answer exactly its fenced version, so it also needs the rows at its window's ends, the rows that came since, and a way to take
out those that were replaced, deleted or expired. A partition of the benchmark gets 17 rows and 0.8 corrections a second, and holds up to 3,000 dead rows between two passes of the scrub. The busiest has eleven times that.

Figures are CPU times from `scan_bench FOLDER 120 steps,changes`: four partitions of 10 M rows in the page cache, on a shared AMD EPYC virtual machine with AVX2 at a load of 35 to 60 on 32 cores.

## The options

| Option | For | Against |
|---|---|---|
| Follow the table's journal into an `added` and a `removed` run, as the prototype did | One run for all new rows, whatever compaction does | State that must match a position. The journal drops changes when its reader lags, and knows expiry only as "anything may have gone". The runs would pin merged blocks, and so hold up a purge |
| Have the write copy each row that it kills | No read in a call | A write reads only until a value differs. It would read every column, on every replica, on the thread that fences wait for |
| Make a block's sums again without its dead rows | No subtraction | 6 ms or more for each correction, and its stretch and crown as well |
| **Derive it all from the version** | Any version is right by construction, also an older one, or one after a restore | A window may cut up to four more blocks |

We built only the last. Sums count every row of a block, so they are a function of the block. New and late rows need no copy, because they already are a few small blocks and the memory table. What is left is the dead rows, and a
`Delta` holds copies of those in two ordinary blocks, which get sums like any other. An earlier delta only spares work: the new one takes over the rows that are still dead in blocks that are still there, and reads the rest.

| Rule | Why |
|---|---|
| A dead prefix of a block is cut off and not copied | Expiry kills up to a whole block's rows at once |
| Blocks of up to 4,096 rows are scanned with their bitmaps | They are merged every 15 s, and each merge would make the large copy again |
| Only the columns in use are copied | Each is one more read of a cold strip for each dead row |
| The small copy has up to 256 rows | It is made again for each correction |
| A call reads about 256 new dead rows at most, and scans the other blocks | After a restart, 12,000 of them are up to 29,000 reads by calculation, which every waiting call would ask for |
| A delta holds its layout and blocks weakly | Otherwise an idle table would keep purged files open |

| For four partitions with an hour's 12,000 corrections | |
|---|---|
| A call that finds the layouts unchanged | 0.33 µs |
| A correction, which is paid once: at 3.3 a second, 0.02% of a core | 61 µs |
| From nothing, with the files in the page cache | 31 ms |

The first two lines are from before the changes of the next section.

## Sixty times the corrections

We had taken a delta's cost as paid once. Then we ran `share` on one core at 1,500 calls, 4,000 new rows and 200 corrections a second. Once calls queued, they were fenced at many versions and came in any order. Only two deltas and one
cover were kept, so most calls made both anew, each from all dead rows and all blocks, which made the queue longer.

| Single runs, as shares of the user time of orders from sums | Deltas | Covers | On time |
|---|---|---|---|
| At first | 40% | 14% | 20% |
| A delta is kept while any call holds its layout, and is made from the nearest one. Unchanged blocks are not looked into, and a count shows that the large copy has lost no row. A cover is copied and patched if only dead rows differ (timed together) | 7% | 19% | 52% |
| Covers are kept in the same way | 10% together | | 54% |

No checked answer was wrong. The last column proves little: the machine's load was 50 to 65, and each run began without sums and may still have been making them.

## Reads that never wait

`File::read_cached` is `preadv2` with `RWF_NOWAIT`, which also starts the disk. An edge is located to a strip by its block's map, so the read of the order column and those of the other columns do not depend on each other.
A block that was never read needs three rounds: its head, the maps, and the strips with any dictionary. At first it took five, one for each read that a reader happened to make first. A file system that refuses the flag makes every read a miss, which costs time and nothing else.

Edges are *portions* of one scan, so that the rows of one sign share chunks, and one run of the function serves all partitions.

Linux cuts `FADV_WILLNEED` to the larger of the disk's read-ahead and its largest request, so a hint for a block of 2.5 MB may have fetched only its first 128 KiB. Hints are now given in pieces of that size. Our disk reads 8 MiB ahead: one hint for 16 MiB fetched half of them, and the pieces fetched all.

## Not done

- An edge takes one read for each column and one for its times. Only rows in groups would make that fewer.
- The copies are not stored. A restart reads each dead row again, and scans its block until then.
- Opening a block's file can still wait for the disk, if its folder has left the cache.
