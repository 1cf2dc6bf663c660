# On a disk that other files had filled, dropping a table freed nothing

**Status:** Fixed.

**Found by:** the storage fix tester. A fix had caused it, and b4b186c does not have it.

**How it showed:** With 6 MiB free and a few deleted rows in a kept table, every checkpoint failed for lack of room.

**Cause:** The relief of a short disk rewrote blocks into memory that did not fit on it, and a checkpoint saves those before it deletes
anything.

**Fix:** It rewrites a block only if that fits into half of what is free, beside all that waits to be saved.

**Test:** `ShortDisk.NoBlockIsRewrittenThatTheDiskCannotTake`.

**Cost:** Deleted rows in a block that does not fit keep their room for longer. If other files take the room just after a rewrite, the
checkpoint still waits for it.
