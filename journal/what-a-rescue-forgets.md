# What a rescue of the catalog forgets

A catalog that goes on from an old disk takes the latest copy that any node has. If all copies are damaged too, it has forgotten changes that the other groups remember. Three bugs came from that in 0.6.0, after two that had been patched by skipping ids.

| Forgotten | What went wrong | Now |
|---|---|---|
| A table or a principal | A new one got its id, unless a leader had guessed that a rescue took place and skipped some (b837c4a) | Ids are drawn from 31 bits |
| A principal's ordinal | A new principal's keyed rows counted as duplicates | The ordinal is a hash of the name |
| A column | A new one showed its values, or the table took no writes | The catalog takes the definition back from the partitions |
| A disk | `declare-lost` could not name it | The nodes report the members that the catalog lacks |

## Ids

The catalog lists every id that it has drawn, at five bytes each, so only a forgotten id can come twice: once in two billion times for each. Without the list, 55,000 tables would meet a dropped one's id with even odds, and partitions refuse such a table for good.
Ids of 64 bits would need no list, but a principal's id is packed into the id of a flow, and the list also says which tables were dropped.

A random ordinal was our first thought. It doubles the rows of a principal that is made again and repeats its writes, which is why ordinals had been counted. A hash of the name serves both cases, and the order in which principals are made no longer matters.

## Columns keep their positions

The plan was to draw the ids of columns too. But blocks, log entries and batches know a column by its position. A partition would have had to keep the forgotten column as a hole, and translate every batch, on the path of all writes. The forgotten column's acknowledged values would be lost as well.

The partitions still have the whole definition. Every alteration already began with a round to all of them, to see that each has a leader, so that round now asks for any later definition. `TableKeeper` does the same unasked after a loss.
A change that contradicts the recalled definition gets the usual `409`.

## Recovering the catalog offline: not built

The plan was also to stop all nodes after the catalog has lost its majority, and to recover it under a new cluster id, as etcd does. We compared what each way leaves:

| | Online, with the above | Offline, under a new id |
|---|---|---|
| Changes that no surviving disk has | lost | lost |
| Forgotten ids, columns and disks | mended | need the same mends, as the partitions are kept |
| The lost disks turn up together, out of reach | they serve their own clients | the same |
| One turns up within reach | it asks, and halts | it is refused |
| Groups that kept their majority | serve until the lease ends | stop |
| The operator | runs one command | stops, rewrites and starts every node |
| Code | `reconcile` and the lineage, about 300 lines | a tool that chooses among the copies |

It would end no known loss, so we kept the rescue online. Its gain would be less code, and that is worth another look if `reconcile` yields more bugs.

## A start that slowed with every change

Each entry of the catalog's log copied the whole catalog, so that readers could keep theirs. A run of entries now shares one copy. With 500 tables of 101 columns and 1,500 alterations, a start took 12.6 s and now takes 0.7 s (one run each, on a busy machine).
