# A row of CSV with only spaces was dropped in silence

**Status:** Fixed

**Found by:** the `engine` tester, at c1e4fcb

**How it showed:** ` , ` in a table of two string columns gave `200` and no row. Deleting the key ` ` deleted nothing.

**Cause:** Spaces counted as a blank line, though text is stored byte for byte.

**Fix:** If the table would store those spaces, the line is refused until `space_rows` says what it is. Storing it unasked would renumber the files of earlier releases.

**Test:** `test_a_row_of_spaces_is_not_dropped_unasked` in `tests/test_old_readings.py`

**Cost:** Such files need an option.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
