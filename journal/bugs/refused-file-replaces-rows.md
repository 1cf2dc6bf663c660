# A file that was refused with `same_start` first overwrote the other file's updated rows

**Status:** Fixed.

**Found by:** the loading fix tester.

**How it showed:** `load --on-conflict=replace` of a file that parts from a stored one in its second piece undid an update of row 10, and was then refused.

**Cause:** Each piece was checked and then applied with the replace, before the next was checked.

**Fix:** While pieces are checked they are sent with `skip`. Once the checks are over, those from the first that skipped a row are sent again with `replace`.
A table with `version_by` needs none of this.

**Test:** `test_a_file_of_several_pieces_replaces_rows_only_if_it_is_not_refused`.

**Cost:** Such a load reads the file once more and sends those pieces twice, but only if it replaces a row. It was not measured.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
