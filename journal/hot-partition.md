# The busiest partition

[On 50 machines](year-on-fifty.md) every wide call waited for one host, which led a partition of 354 M rows and was not warm after 15 minutes. We believed that making its slices was too slow.
That was the smallest of six causes. The other five were work that undid itself or never ended.

All figures are single unchecked runs on `hot-share`, with the host on one core of an Intel Xeon virtual machine in a control group of 4 GiB. Other work kept the machine at a load of 30 to 140.
The ledger was loaded with `--apart-rows 2700000`, as by loaders that are 50 M rows apart, so each block overlapped twenty others.

## The causes

| Cause | How it showed | Change | By itself |
|---|---|---|---|
| The load had not ended: its blocks were still being sorted apart, and key files, locators and slices were made of blocks that were about to go | The storage threads had 62% of the core. 223 of 3,283 blocks were sliced in 35 s | The benchmark waits for the sorting, and counts it as loading | With the next two, 832 passes in 25 s |
| The sorting gave up with blocks seven deep | The ranges in the manifest | One rule in place of two; see below | From 7.2 deep to 1.0, beside one block of corrections |
| Leaves were most of the slices | By calculation | A partition of over 100 M rows has none | Its files take 0.7 GB, against 2.4 by calculation |
| Groups that were added up again for corrections counted as signs of eviction | After 45 s the busiest family rested, and 130 calls a second scanned plainly | Only work that gets no further counts | From the 45th to the 75th second, 87-91% on time in place of 44-77%, with the changes to the pass too |
| The round that makes slices ahead kept the version on which it began, and so took back the corrections that calls had brought in | No round ended under load, so no crown was saved, and no followed partition would have had its turn | It takes the latest version every 200 ms | Not timed. We found the cause by reading |
| Caches of one entry: the outline of the blocks, and the cover of the key files | In a backlog, 551 outlines for 90 layouts, and 6% of the core in covers | They also keep those of earlier layouts | 105 outlines, in a shorter backlog. The covers were not timed again |

The host also read its crowns again whenever an order lacked many rows, 574 times in one run. It now does so only for evicted slices. That was not timed.

## Sorting apart

One old rule took up to eight blocks with half of their range in common, and another took neighbours of which none was wide. Together they left blocks that were from 2 to 60 times too wide, which neither would take.
The new rule sweeps from the latest block, and takes up to 16 that cover their range one and a half times. In a model of 400 blocks it rewrote each row this often:

| The load | 16 at a time | 32 at a time | Depth afterwards |
|---|---|---|---|
| Three loaders, 3 blocks apart | 1.1 | 1.1 | 1.00 |
| Three loaders, 21 blocks apart | 1.8 | 1.5 | 1.00 |
| Bodies up to 80 blocks late | 2.2 | 1.8 | 1.00 |
| Rows in random order | 3.1 | 2.3 | 1.00 |

32 would take twice the memory. Our first version also took blocks beyond a gap, and rewrote rows 6.6 times in the unit test. Stopping at a gap leaves two loads of exactly the same ranges two deep.
The real ledger, which that first version sorted from seven deep, took 1.3 rewrites at about 5 M rows/s.

## The pass

A block of 126,000 rows takes 11.5 ms for 51 families, or 90 ns a row, so the partition takes 33 s. We put the roofline at 35 ns: 12 to read, decode and filter, 6 for the summary and 16 for the two tops.

| Tried | Result |
|---|---|
| The function runs once for all filters, which pick among its recorded emits. The compiled loop says whether each row emitted alike | A top took 3.6 ms in place of 4.35, on alternate blocks of one run. We had hoped for half |
| Chains of up to 16 filters are tested by vectors, and not sorted by a table | The 15 ns a row of the table went, and about 3 came |
| Loading eight keys before storing to any, since we thought that loads waited for the addresses of stores | Nothing: 13.6% of the core against 13.1%. It did show that 43% of the loop is fetching emits, as each of 17 bands sweeps 1.5 MB. Sorting them into bands a chunk at a time should save 8% of the pass |

## Where that leaves the host

**It is warm after 90 to 97 s at 2,000 calls/s, against a target of 60,** at a load of 100 to 140 and with its key files in place. The pass gets only 40% of the core: 85% of the calls are answered from the 25th second on, and they take the rest.

Warm, 99.8% of calls were on time in 25 s of 2,000 a second and 15 s of 3,000. **4,000 did not hold, against a target of 5,000.**

| At 3,000 calls/s | Share of the core | What would help |
|---|---|---|
| Windows without a kept sum, with the next two | 36% | |
| Reading blocks again for an account that might win | 9% | It is a partition key, so the key files have its rows |
| Slices of the blocks that the scrub rewrites, which each family makes for itself | 7%, while it runs | One pass for all. We had calculated 0.2% |

The scrub always rewrites the oldest block that has a dead row, about one a second. By calculation, corrections reach blocks of over a month at that rate too, so it never comes to the newer ones. We did not test that.

After a kill, with no page cache, 99.9% of 2,000 calls/s were on time from 19 s after the start, against a target of 10. That was at a load of 150, and is not profiled. Blocks now store the maps of their columns,
so a first edge reads 3 KB of each and not 300. We did not time that by itself. A deploy that changed a handler's text was live in 12.8 s, of which 10.7 were the compiler's, and one call of 79,549 was late.

We did not build the refusal of calls that cannot be on time. All attempts together took 15-18% of the cold core, and most of that was for calls that were answered.
