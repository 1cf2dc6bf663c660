# Two files shared their first rows if the last common row had been erased

**Status:** Fixed

**Found by:** the API fix tester, as a gap in the fix of [files that start alike](../sources-of-rows.md)

**How it showed:** After `table delete --key`, the load of another file with the same start said "50 already there", and was not refused.

**Cause:** A fork was looked for only just after a stored row.

**Fix:** It is looked for at every row that is not stored, from the first stored row on.

**Test:** `test_a_file_that_parts_from_another_just_after_an_erased_row_is_refused` in `tests/loading/test_sources.py`.

**Cost:** The check of a file that has grown covers all its new rows; not measured.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
