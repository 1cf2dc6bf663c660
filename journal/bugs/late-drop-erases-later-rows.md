# A drop that got 503 took effect after its deadline, and erased rows acknowledged since

**Status:** Fixed in part.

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

**What is left:** A node that leads a partition but gets no catalog by any way still acknowledges writes. They are erased if the catalog also
loses its majority just as the second entry is logged. It was shown only in the simulator, by dropping that node's sweeps and fetches while its
other messages pass: `LateChanges.ALeaderThatGetsNoCatalogAcknowledgesNoWriteThatALateDropErases`, expected to fail. The cure is to close the
table in each partition's log before the second entry. That was not tried.
