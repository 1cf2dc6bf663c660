# `load` gave up on the hold of a deletion that had been killed

**Status:** Fixed.

**Found by:** a tester, who saw `load` wait for 176 s of its 180.

**How it showed:** A node was killed during a deletion by content, and once more 39 s later. The `load` of the grown file failed after 179 s with `being_deleted`.

**Cause:** The [hold](../sources-of-rows.md) lasts two minutes by the partition's clock, which moves in steps of 20 s and loses up to two steps with each new leader. The wait counted against the three minutes that `load` gives a piece.

**Fix:** Each `being_deleted` renews the patience, for up to ten minutes, and the command says what it is waiting for. The hold cannot be shorter, since a share of the deletion may be under way until then.
The Python client keeps to its `patience_s`, and the manual no longer says that it waits the hold out.

**Test:** `Client.WaitsOutTheHoldOfADeletionBeyondItsPatience`.

**Cost:** None.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
