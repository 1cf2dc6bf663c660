# A file whose load was cut short shares its first rows with the next that starts alike

**Status:** Open

**Found by:** the API fix tester, as a gap in the fix of [files that start alike](../sources-of-rows.md)

**How it showed:** One file's load got `503`. Another with the same first row was loaded, and then the first again. Both ended well, and the table had that row once.

**Cause:** A write commits its first row's partition last, so the second file finds nothing stored and looks for no fork. The rerun looks only at rows that are not stored.

**Fix:** None was tried. A rerun could check its stored rows too, but that would refuse a grown file whose fork an earlier release had stored. A claim
by the first digest, committed before the rows, would tell the second file to look.

**Test:** `test_a_file_that_was_cut_short_shares_no_row_with_the_next` in `tests/test_sources.py`, expected to fail. It makes the same state by a deletion.

**Cost:** None.
