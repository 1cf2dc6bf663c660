# Cold edges

## The problem

With slices, a wide call reads two short edges of rows, and making slices reads the whole table once for each stage and filter.
The row store could only decode whole columns of blocks, through vectors of 64-bit integers, and cached whole blocks. On `share`,
60% of the host went to reading rows while slices were made, and the cache of 1 GiB thrashed.

The figures are from `edge_bench`: 180 days of one partition, 16 M rows in 240 blocks, a row cache of 128 MiB, files in the page
cache. They are CPU times on a machine that was busy with other work, and single runs differed by up to a half.

| | dd4aff7 | Now |
|---|---|---|
| 200 rows anywhere | 247-252 µs | 41-73 µs |
| the same 1,000 edges again | 228-234 µs | 3-4 µs |
| the same, when 5% of writes are of any age | 365-377 µs | 8 µs |
| 200 rows, first after a restart | 1,030-2,900 µs | 180 µs |
| 100,000 rows anywhere | 630-660 µs | 380-600 µs |
| 51 families side by side, for each row and family | 0.8-1.1 ns | 0.8-1.3 ns |
| seven columns of one row | not timed | 51 µs |

The bench's blocks have 67,000 rows, half of what a bulk load makes, which favours whole columns. Families that keep in step
gained nothing, because they shared one decoding before too. What they pay for is memory: the filter and the copy into the chunk.

## A new format, or a map derived from the old one

Frames of 128 values already stand alone, given the base of the frame before. All that a page lacks is its offset, that base and
a checksum, and one pass over the column gives them.

| Option | First edge in a block after a start | Later edges | Also |
|---|---|---|---|
| Format 2, with the map in the file (not built) | at best that of a later edge | 41-73 µs | a migration that rewrites every block, or the derived map as well |
| Derive the map, and cache it | 180 µs | 41-73 µs | no change on disk |

The derived map won. It costs about 0.13 ms once for a block, and the making of slices reads most of those bytes anyway. Its price
shows on a cold disk: the order column is read whole, although a leaf needs two pages of it. Making maps, with those first reads,
was 4-5% of the host while slices were made. If that matters later, the map can be stored beside the same columns.

A page has 31 frames and not 32, because the allocator would round 16 KiB and the vector code's slack up to 20 KiB.

## Decoding

The heads of the frames bound their values, so the narrow width is known before any value is unpacked. Two lane permutes and two
shifts unpack a vector of any width. Plain columns and short strings take 0.25-0.3 ns a value, times 0.37, and accounts 0.75,
because each is looked up in a dictionary and written as 8 bytes. About half of a plain column's time is the walk over the frames'
varints. Writing each frame's fields one by one, against a suspected stall, changed nothing. On a loaded host a page costs about
twice as much, since its memory is cold. CPUs with fewer than eight lanes use a scalar loop.

## What to evict

The first rule was 2Q, in which a page that is loaded again soon after it left is settled. It passed its test and failed on `share`.
Families start when their first call comes, so they trail each other, and every page was settled. That pushed out the maps, which were
made again and again, at 14% of the host. Now a scan says whether it is short, and only short scans mark a page. Maps have a queue
of their own. Making them fell to 5%, and all reading of rows from 44% to 28%, though the order of the builder's turns changed
between those two runs as well.

A family that starts late still decodes every page again. On `share`, that made three to four decodings a page in the first minute.

## Stragglers

A replaced row lands in the newest block. With ages up to 120 days, every block then spans 120 days, and an old edge enters each block
written since. Pages alone made that bearable: 14 µs for a cached edge, against 7 µs without stragglers. A merge that makes a full
block now sets apart the rows beyond Tukey's fences, which brought it to 10 µs in the same series. Those blocks are merged with the
ones that they overlap. Rows were merged 13.0 times and not 14.5, and took 18.9 bytes and not 19.0.

Tidy merges cross the line of a full block by a few percent, so a block without its stragglers would often not be full, and would be merged
with them again for ever. A block with stragglers therefore waits until it is a sixteenth of `block_rows` over the line.

The search for overlapping blocks passes over groups of 32 by their joint range. It no longer rests on the running maximum alone,
which one wild timestamp made useless. Blocks that were smeared before stay so until a delete or a replace has them rewritten.
