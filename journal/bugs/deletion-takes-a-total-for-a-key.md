# A deletion took a line of totals or a blank line for the empty key

**Status:** Fixed.

**Found by:** the `clients` tester, at d7bdfce.

**How it showed:** The row with the empty key was deleted by a file that ended with `"",""` or with a total.

**Cause:** A deletion read its file with all other columns nullable, and without the check of totals.

**Fix:** A blank line is judged by the real table, and a total is refused as in a load, unless the request is a repeat.

**Test:** `tests/test_deletion_of_lines_that_are_no_rows.py`.

**Cost:** None.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
