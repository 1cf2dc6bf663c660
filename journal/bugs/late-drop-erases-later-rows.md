# A drop that got 503 took effect after its deadline, and erased rows acknowledged since

**Status:** Fixed.

**Found by:** the `known` and `promises` testers, at b4b186c.

**How it showed:** The catalog lost its majority with a drop in the leader's log. The table took writes for half a minute, and
vanished when a follower returned.

**Cause:** An entry commits whenever a majority returns, and writes never pass the catalog's fence.

**Fix:** A drop or a shorter retention takes two entries. The first closes the table to writes. The second is proposed only after
the nodes have heard of the first, and within the deadline ([the design](../catalog-changes.md)).

**Test:** `LateChanges.*`,
`Switching.ATableTakesNoWritesWhileItsDropMayStillCommit`.

**Cost:** One more commit and sweep for such a change. The table's writes get `503` meanwhile, and for up to 20 s if the asking
node dies. Catalog format 4.
A table cannot be dropped while some partition has most of its nodes out of reach.

**What is left:** By reading, a node that missed the announcement could still have a write acknowledged, if it also leads the
partition, and the second entry stays uncommitted past the deadline. Such a node asks for the catalog within seconds of reaching any other.
