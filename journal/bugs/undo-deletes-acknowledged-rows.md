# A refused load took back rows that its twin was acknowledged for

**Status:** Fixed

**Found by:** the loading fix tester, in the fix of [simultaneous files](simultaneous-files-share-rows.md)

**How it showed:** File A was sent twice while B, which starts alike, was sent. One A got `200`, and its rows were then missing, in 21 of 30
trials.

**Cause:** The second A saw B's fork, and deleted every key of its body after it. Those were the first A's keys.

**Fix:** The undo is gone. The file that comes second is still refused, and the refusal says that its other rows are stored. Undoing only the
rows that it had inserted would not do, as its twin may have counted them as already there.

**Test:** `tests/loading/test_sources.py`, `test_a_refused_file_takes_no_row_of_its_acknowledged_twin`

**Cost:** The user must delete the refused file. Sent again as it is, it passes.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
