# The look for an old reading of a Parquet file stored a row

**Status:** Fixed.

**Found by:** the loading fix tester.

**How it showed:** A file with its own `_row` or `_digest` and a round float for a string column left `1e+05` in the table, beside or in place of `100000`. No release had this bug.

**Cause:** [That look](new-reading-doubles-an-old-load.md) sends an insert with `only_stored`, which the node honoured only for rows that it numbers by their content.

**Fix:** A body with `only_stored` is refused if any row is numbered otherwise. Such a file is loaded without the look, as 0.3.0 loaded it.

**Test:** `test_the_look_for_an_old_reading_stores_no_row_that_has_its_own_numbers`.

**Cost:** None.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
