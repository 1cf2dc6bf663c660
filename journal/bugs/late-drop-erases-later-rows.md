# A drop that got 503 took effect after its deadline, and erased rows acknowledged since

**Status:** Fixed.

**Found by:** the `known` and `promises` testers, at b4b186c.

**How it showed:** The catalog lost its majority with a drop in the leader's log. The table took writes for half a minute, and
vanished when a follower returned.

**Cause:** An entry commits whenever a majority returns, and writes never pass the catalog's fence.

**Fix:** A drop or a shorter retention takes two entries. The first closes the table to writes. Its version then becomes the table's
floor in the log of every partition, which refuses rows from a node with an older catalog. Only then, and within the deadline, is the
second proposed ([the design](../catalog-changes.md)).

**Test:** `LateChanges.*`, `Senders.AnOldCatalogAddsNoRowAboveAFloorEvenAfterARestart`, `Switching.ATableTakesNoWritesWhileItsDropMayStillCommit`.

**Cost:** One more commit of the catalog, a sweep and two commits in every partition for such a change, and a few bytes in each write. The table's
writes get `503` meanwhile, and for up to 20 s if the asking node dies. A table cannot be dropped while some partition has no leader. Manifest format 4.

**What failed:** Release 0.3.0 only told most nodes of each partition, and each leader refused by its own copy. A leader that got no catalog at all
still acknowledged writes. The floor replaced both that count and the leaders' check.
