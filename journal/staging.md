# A replacement is staged, then swapped

Until 0.8.0, a new copy emptied its table first, and a corrected file was rewritten in place. Calls got `503` for the length of a copy or counted half a correction, a cut copy left half a table, and
each guard against erasing another writer's rows had a race of its own. 305858cc is the last commit with those. Now the rows go into a hidden table with a new id, and one catalog entry gives it the name.
Most of that existed: rows, records and caches belong to an id, and a call binds its ids once. This entry is about the rest. No speed was measured.

## Writes beside a stage

A write to the old table must not be acknowledged and then vanish, and a row that is erased from it must not come back. Nodes act on copies of the catalog that may be old.

| Option | Verdict |
|---|---|
| Write to both tables | The two cannot be written atomically, and the stage's loader would overwrite the write or be overwritten by it, in an order that nobody chose |
| Two entries at the swap, as for a drop | It fences too late. What was acknowledged during the filling still vanishes |
| Each partition notes a delete, and the swap seals the partitions and asks them | Deletes need no catalog. But a seal that outlives its command needs a lease in each partition |
| **Fence at the beginning; a delete abandons the stage first** | Chosen. The partitions' floor already existed, and the catalog's log orders the abandonment with the swap. The swap takes one entry. While a stage is open, a delete needs the catalog's leader |

The fence is part of the stage's table job, and not a step of the asking node, as it is for a drop. So it survives that node, and the swap can tell from the catalog alone that it is in place.

The abandonment at first waited to be spread to every node, like any change. The simulator showed a delete taking 1 to 2 s beside one silent node, and ending as `503` when the swap came meanwhile. It now needs only the catalog's leader.

Deletes that came more often than a copy takes starved the copy, and refusing them would make an erasure wait for a load. Since 0.10.0 most [act on the stage too](bugs/deletes-keep-a-replacement-from-ending.md).

## Calls across a swap

A call that raced a drop got `500 table_missing`, 78 times in 25 drops. It now refreshes the catalog, and starts again from its handler if one of its tables has another id. Planning only the failed round again
would mix generations in a call of two rounds.

The first plan was to raise the result groups' floors, as a deploy does. That covers only calls that start after the swap's answer. A call that saw the new rows could be followed by one that sees the old, at a node with an old catalog.
A deploy prevents that with an intent, which would close the table for 20 s whenever the asking node dies. Making every call fetch the catalog while a stage is open would cost a round trip for hours.
Instead, calls and writes that know of the swap wait until every partition has dropped the old table, after which no node can read it. The price is that a partition which fails in that moment holds up the whole table.
The swap first asks every partition, so one that is already away only delays it.

## The lease

A renewal is a catalog entry that counts, and the leader times the count on its own clock. So no clocks are compared, and only an entry ends a stage: nodes that judged the lease themselves would take writes while the swap can still commit.
Five renewals in 20 s are five small versions for each node to store. Their keys are not kept, or a load of five hours would push out all 4,096 of its principal.

## Ids

The catalog lists every id that it has drawn, at 4 bytes each. A mirror that is copied every ten minutes would add 2 MB in ten years, to a catalog that each node stores with every version.
Counting the ids would reuse them after a rescue. So stages draw from a range of their own, and the list keeps the live ones and the last 1,024 others. After 500,000 stages, one in 4,000 draws a forgotten id. The partitions refuse it as dropped, and that run fails having changed nothing.
Each partition's list of dropped ids still grows by 4 bytes a swap.

## Rescues

The first version dropped every stage at a costly `declare-lost`. On paper that destroys data: the catalog may have gone back to before a swap, the partitions have dropped the old table, and the "stage" is the only copy, with all writes since.
A node's later copy of the catalog would then bring back the name of a table that had just been erased. So a rescue only forgets stages, and the partitions keep them as they keep any forgotten table.

If no later copy exists, the partitions still have the only rows under an id that the catalog does not know. At first the table then gave `500`, and the next new table or purge [erased them](bugs/rescue-forgets-a-swap.md).

| Option | Verdict |
|---|---|
| Say so, and let the operator load again | Writes over HTTP since the swap have no other source |
| Infer the swap: the old table is gone and a stage is there | That also holds for a half-filled stage that was begun after such a rescue |
| Read the note that the stage's fence leaves among the keys of writes | It ages out, and a rescue may use an older copy |
| **The swap's drop names the successor, and the partition marks that with the table's first id** | Chosen. Only a committed swap leaves the mark, before any write to the new rows is acknowledged, and it holds over any number of forgotten swaps |

Each partition's leader compares its marks with the catalog in every sweep, also if no disk is declared lost. The catalog's group makes the swap again only if it still lists the dropped id, so an old copy or replica does no harm.
A purge waits for the recall. Until it, calls get `500`, since a node cannot tell this from a forgotten drop.
If most of the catalog's disks are put back from copies with no declaration, which the guarantees rule out, it may still list the successor as a stage, and drop it before the recall. The name of a mirror is not recalled: like a forgotten `SetMirror`, it is set by the follower's next copy.

The mark of losses was first a hash of the present declarations. Those shrink when a declared disk joins again, so a closed table would have opened by itself. It is now a chain that only grows.

## Level 1

The release works at levels 2 and 3, yet must open every old folder. Raising the level when the folder is read would be simplest, but one node that was upgraded too early would then tell a running cluster of 0.7.0 that it is too old, and stop it.
So the node stays at level 1 and halts if it meets a program that works there, and the catalog's leader raises the level. It uses `ReplaceCatalog`, since a node of 0.8.0 may still join at level 2, and could not read a new kind of entry.
