# Wrong answers with status 200

Four wrong answers were found from outside, under default settings, after 100,000 seeds and every fault run had passed. Two slips in a
service gave wrong answers too. This records their causes, and the two guards that came of them. The tests are in `tests/sdk/test_wrong_answers.py`.

## A merchant that does not exist

`top-merchants` over 1,800 rows with negative amounts named a merchant that was not in the data. Other ledgers gave sums near 2^96.

**The wrong guess** was the top-K proof, since all totals were negative and its bounds use max(0, `next`). But each host told all its keys
in the first reply, so no bound was used. `tallyhost test` then failed on the same rows with "the partial repeats a key", which put
the fault in the guest.

**The cause.** A tally of integer sums has a dense table in front of its map, and takes fresh pages for it with `memory.grow`. Small
allocations come from a static block, so `malloc` has often not run by then. At its first call, Debian's wasi-libc takes everything from
`__heap_base` to `sbrk(0)` as its heap, as its disassembly shows. That included the table. Amounts beyond 2^30 go to the map, the map
outgrew the static block, and its vectors were put on top of the table. The map's bytes were then read as cells, and the table's writes
damaged the map. The sign did not matter. All the bytes were the same invocation's own, so nothing of another call was disclosed.

| Option | Outcome |
|---|---|
| Take the table from `calloc` | Not built. It gives up the pages that are zero already, and does nothing for deployed services |
| Start `malloc` before growing | Chosen for the SDK: two lines |
| Have the runtime start the heap before it takes the image | Chosen as well, since it mends services that are already built. It asks `th_alloc` for 56 KiB, and keeps the result only if the memory grew, so a guest with a fixed buffer is left alone |

The service of release 0.2.0 passes the test, and the one built at dd4aff7 fails it. No other code of the SDK grows the memory. Reading
`partial/` and the SDK's tops for reads out of bounds, and for bounds that assume positive sums, found nothing more.

## A restored table counted as empty

Caches ask a table's `History` what has changed, and take its range of orders for the range of all rows. `Table::add_block` did not tell it.
These are all the ways in which a table's rows change.

| Way | How a cache learns of it |
|---|---|
| An insert beyond the known orders | The range grows, and the cache scans what lies outside its own |
| A late insert | The history keeps a copy of the row, or starts a new epoch if nobody watches |
| A replace, or a delete by primary or partition key | The history notes the orders that lost rows, or starts a new epoch |
| Retention | The history notes the horizon, and a bookmark that reaches below it is void |
| A block from a backup, also when the log is replayed | **It did not.** Now the range grows and a new epoch starts |
| A new column | A new epoch |
| Reopening, a snapshot from the leader, or a repair | A new `Table`, with a history of another identity whose range comes from the blocks |
| A table that is dropped and made again | Another table id, which is part of every cache key |
| Sealing, merging and purging | No row changes |
| A change of leader | The partitions are part of the cache key, and the new leader's table is another one |

## A filter on a column that had changed

A plan's filters and keys are bare integers. Only the columns that a function reads were checked at each call, so after a table was made again
with four decimals, `1.00` meant `0.0100`. Now every column that a plan filters by is checked against the manifest, and so is the partition
column of a plan with keys. One gap is left: if no stage reads the partition column, the manifest does not say which column the keys were meant for.

## A key without a value ranked first

A minimum of nothing is stored as 2^64, so that it loses every merge. Ranking used the same number. `abi/rank.h` now maps it to −2^64 for the
SDK and the host alike. Changing the stored value instead would have changed the format. A service must be built again to gain this, since
its own code ranks too.

## Audits

A stage that was wrongly marked `additive` was right for four calls and then wrong. The same comparison that catches this also guards the caches.

| Option | Why not, or what it gives |
|---|---|
| Check at deploy | The table may be empty then, and there are no arguments to call with |
| Compare the first reuse with a plain run | It is vacuous if no key has rows on both sides of the cut, and costs a whole scan |
| Scan the rows again for each cut | A scan's order may change when a block gains an index, so a bounded scan may not see the same rows twice |
| Record a sample of chunks, and replay it cut, joined and repeated | Chosen. Repeating rows shows a distinct count on a single row |
| Compare a whole cached answer by sample | Chosen up to `audited_rows`. Beyond that a random part of the window is run both ways, which does not exercise partials that are wider than the part |

Partials are compared by what a reducer could see, and not by their bytes. A `LocalTop` that only the reducer can rank keeps fewer keys
when fewer instances run, so a comparison of bytes would refuse a sound stage.

On the `recent` mix (`hour`, 3 nodes, 256 partitions, 1,000 calls/s for 45 s, on a machine with three times as many busy threads as cores), there were 102
audits and no difference. They took 4.2 s beside 296 s of scans, and 3.2 s of that fell in the first seconds. That debt held back all further audits
for about 20 s, just when reuse began. So a stage now gets a new advance when it becomes trusted.

## Assertions

`TH_ENSURE` refuses one call with a `500`, which the coordinator logs and counts. An abort would have turned one bad tally into a crash
of every node that coordinates that route.

| Where | What is asserted |
|---|---|
| `call/gate` | The merged replies cover each partition of the plan once, counted apart from the gate |
| `shard/` | The function took each partition of an order once, and the host reports as many as it ran |
| `partial/evidence`, `intake` | A key that a source tells later is within the bound or hint that it gave, and was not yet taken for exact. All that it holds back belongs to a tally |
| `partial/top_k` | The winners are exact and as many as asked for, and no other key, told or not, can reach them |
| `partial/kept_tallies` | When a tally is made whole, its leaders have the sums that were told and all other keys are under the ceiling |
| `partial/combiner` | No key is in two slices of a shuffle |
