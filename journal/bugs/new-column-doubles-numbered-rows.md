# A file that is loaded again after its table gained a column is doubled

**Status:** Fixed

**Found by:** the `usage` tester, at b4b186c

**How it showed:** 4 rows for 2.

**Cause:** The new column counts in the digest.

**Fix:** In a table that has been altered, the nodes also look for the digests of fewer columns, and refuse with the option
`numbered_through`.

**Test:** `tests/loading/test_sources.py`, `test_a_column_that_the_table_gains_doubles_no_row`

**Cost:** In such a table, a body that only adds nullable values to a stored one needs a `source`.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
