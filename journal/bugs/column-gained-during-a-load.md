# A column that a table gained during a load changed the digests of the later pieces

**Status:** Fixed

**Found by:** the loading fix tester, in the fix of [files that start alike](../sources-of-rows.md), as a lead

**How it showed:** A file was loaded with `--unknown-columns=ignore`, and the table gained that column between two pieces. No later load or
deletion of the file could match all of its rows.

**Cause:** Each node hashed a piece by the columns that the table had then, on top of the sender's digest of the earlier rows.

**Fix:** Such a load names the table's last column, as it was when the file was checked, in each piece's `numbered_through`.

**Test:** `tests/loading/test_sources.py`, `test_a_column_that_the_table_gains_during_a_load_changes_no_digest`

**Cost:** None.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
