# A read of a key shows a replaced table's new rows, and a later call the old ones

**Status:** Fixed.

**Found by:** the tester of fences.

**How it showed:** With one link cut, and in 2 of 77 swaps without a fault, a query gave the old row after a read had given the new one.

**Cause:** Calls and writes waited until every partition had dropped the old table. Reads of keys and pages did not.

**Fix:** A read of a key waits too, and a page gets `503`.

**Test:** `NoReadOfAKeySeesTheNewRowsWhileTheOldCanBeRead` in `src/sim/swap_test.cc`.
