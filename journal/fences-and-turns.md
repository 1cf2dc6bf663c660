# What the nodes enforce for stages, mirrors, rescues and turns

Release 0.9.0 replaces rows by filling a stage and swapping it in. This entry is about the writes that run beside that, and about four smaller rules in the same path.
305858cc is the last commit with the node's corrections, traces, stray rows, rounds of moves and turns for each file. Nothing here was chosen by speed, and no speed was measured.

## No write vanishes in a swap, and no erased row returns

A node's copy of the catalog may be old, and a write may lie in its socket for as long as its deadline. So a refusal by the node alone is not enough.

| Option | Costs | Verdict |
|---|---|---|
| Each write confirms the catalog | a round trip for every write, and none without the catalog's leader | no. It also leaves the time between that and the partition's entry |
| Partitions count their deletes, and the swap first seals them and compares | two rounds to all partitions, new state in the manifest, and a seal that needs a lease of its own | no. A swapper that dies leaves the table sealed against erasure |
| Copy each delete into the stage | a later piece may still bring the row | no |
| The floor that drops already use, raised when the stage opens. A delete first abandons the stage in the catalog | one entry in each partition for a stage. A delete needs the catalog's leader while one is open | **chosen** |

With the floor, a write has either applied before the stage's first row, or comes from a node that knows of the stage. The catalog's log then orders a delete's abandoning with the swap.

The first sketch missed two things.

- **Deletes did not obey the floor,** as they add nothing that a drop could erase, and so they named no catalog. A node that has missed both the finish of the upgrade and the stage still sends such a delete, and a partition
  cannot tell it from an old entry in an archive. So the stage's floor leaves a note for a day, which refuses those. No old log has such a note, and no manifest changes.
- **A retry could be told `409` for a write that was stored.** Its answer was lost, and then a stage opened. A refused write with a key therefore asks the partitions for its first outcome, in entries that carry no rows.
  For the same reason, a write that some partitions took before the floor reached the others ends with a `503`, and not with the refusal.

## What carries over

The hashes of deleted versions and the ids of keys covered the table's id. Copying them is impossible, as a hash does not give its key. Keeping the first generation's id in the partition would have changed the manifest, restores and repartitioning.
Each command names it instead. Only the hash of a truncation by release 0.8.0 is state, and the stage's floor copies it.

Tying *every* key to the first generation was wrong. A client that fills a second stage under the keys of its first would be told its old counts, and swap in an empty table. A request that names a table's id keeps its key to that id.

## One counter of turns

Turns for each file needed a record, so pipes guessed theirs from their first key and the clock. A refused piece was sent again without a turn, under a new key, which [miscounted](bugs/racing-pipes-miscount.md).
Now a table has one counter, and the turn is outside the fingerprint.

- If every load raised it, ten nightly jobs into one table would refuse each other's pieces in turn. Loads that only add rows read it, and a later deletion or replacing load still shuts their late pieces out.
- A counter alone can fall behind the partitions: a rescue puts it back, or its note ages out first. So it leaps to the time, and partitions compare only turns from under the same losses. A clock that was years ahead then blocks nothing.
- A piece without a `place` never met its file's record, so a deletion that had begun could not stop it. It now names the record. That costs it one small entry, as it always has a placed piece.

## A transaction that outgrows a batch

The mark by which a half-made copy refused reads now stands for half a transaction. "Set with each partial batch, clear with each whole one" fails in two ways. A late copy of a partial batch sets it for good.
And a successor that cuts its batches elsewhere may send a whole batch that ends *before* the half transaction. So only a new change sets the mark, and only a batch that reaches as far as all applied changes clears it.
`ServesReadsExactlyWhileItHasNoPartOfAnUnfinishedTransaction` draws both.

A flag in the saved state was meant to tell a successor that it owes the batch that goes to all partitions. That state is saved one batch late, so the follower saves ahead how far it sends instead.

## Fills and ties

See [the bug](bugs/fill-uses-up-a-version.md). A fill could have been refused for a row whose stored version is greater than its own, since the source may have cleared the column meanwhile. But a file of keys and one new column has no versions, and that is the common case. A fill ignores them.
An outcome is remembered in the partition, so ties are counted only for entries that ask for it.
