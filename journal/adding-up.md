# Adding up on the host

## The problem

A `row` function may keep nothing ([row-barrier.md](row-barrier.md)), so it emits columns of keys and values, and the host adds them up. That made lists of keys about half as dear again as in 0.6.0, whose guests
added up in place. With string keys, a scan took 110 ns for each matching row.

The figures are CPU times of whole orders from `scan_bench` and `keyed_bench`, on a shared Xeon virtual machine at a load of 50 to 120 on 32 cores. Runs of one program differed by up to a half. Unless a line says otherwise,
each is the least of three or four, and the programs of one table ran side by side or in turn.

## The design

One batch is at most 2,176 entries. A tally numbers its keys, and each measure is a flat array by those numbers, with a second array of carries once a sum passes 64 bits. A batch whose keys lie within 64 of each
other, as the codes of five kinds do, is summed by comparing vectors and touches each cell once. Other batches go through a table that is direct for dense keys and hashed otherwise.

## What each change gains by itself

| Change | Where | Before | After |
|---|---|---|---|
| An instance stays prepared for the same arguments | an order without rows, with about 7 µs of the bench's own | 13.5 µs | 9.2 µs |
| | a list over 300 hosts, for each order (one run) | 23 µs | 17 µs |
| Checksums through xxHash's dispatch, in place of SSE2 | a summary's first four edges after a start | 786 µs | 538 µs |
| | four edges anywhere | 197 µs | 184 µs |
| A block lends its strings, and a tally remembers each code's key | top of string accounts; of merchants. 5.2 M of 10.4 M rows, cached (one run) | 549; 582 ms | 175; 300 ms |
| Texts are fetched ahead and hashed inline, and a local top's check of its key stays in registers (timed together) | the same | 175; 300 ms | 145; 160 ms |
| Only new keys are stored by their number | top of integer accounts; of merchants | 74; 79 ms | 68; 62 ms |

**The instance.** We had taken 1.7 µs for a run's fixed cost. Most of it was in fact the wiping of 128 KiB of scratch that the last turn had left clean, 13% of all samples of short orders. Turns leave nothing behind,
so an instance whose turns ended well needs no reset at all. After a trap, or once a turn has reserved memory, it is reset as before.

**Strings** were hashed for each row to give a chunk its own dictionary, copied, and hashed again for each chunk. A guest of the shape `row` never sees a code, so it can as well be given the block's dictionary, dead rows' strings
and all. Each string is then looked up once for each block. What remains is that a block of 131,000 rows has tens of thousands of distinct merchants, and that zstd must unpack them all when the block is cold. Only a dictionary
that spans blocks would end that, and it would have to be purged.

## The roofline, and how far off it is

| 30 days of four partitions, half the rows passing | First after a start | From the row cache |
|---|---|---|
| Summary | 52-91 ms | 25-34 ms |
| Tops by integers | 99-180 ms | 62-68 ms |
| Tops by strings | 300-407 ms | 145-160 ms |

The cached columns take 7 bytes a row, or about 8 ms at what one core here gets from memory. The function stores five values a row, which is 5 ms more. So the summary is at two and a half times its floor. The first scan pays for fresh pages of
memory as the cache grows (a fifth of the extra time), for reading each column twice, once to map it, and for decoding. A top by integers spends a third of its time numbering keys.

A list of `recent` on 12 hosts did not get cheaper: 1,287 µs a call before and 1,319 after, for 128,000 rows. Its profile is flat. The function has 11% of the samples, adding up 12% in five passes, copying 5%, and the search for
each key's rows about 10%. Batches that fit the first cache would pay a batch's fixed cost four times as often, so we did not try them. To close the gap to 0.6.0, the compiled loop would have to add few-keyed tallies up itself.
