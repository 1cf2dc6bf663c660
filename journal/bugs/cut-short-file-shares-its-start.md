# A file whose load was cut short shares its first rows with the next that starts alike

**Status:** Fixed

**Found by:** the API fix tester, as a gap in the fix of [files that start alike](../sources-of-rows.md)

**How it showed:** One file's load got `503`. Another with the same first row was loaded, and then the first again. Both ended well, and the table had that row once.

**Cause:** A write commits its first row's partition last, so the second file finds nothing stored and looks for no fork. The rerun looks only at rows that are not stored.

**Fix:** The first row is stored first, with a [claim](../sources-of-rows.md#claims) for the whole file, so the second file is refused.

**Test:** `test_a_file_that_was_cut_short_shares_no_row_with_the_next` in `tests/loading/test_sources.py`, and `test_a_load_that_stopped_between_pieces_keeps_its_start` in
`tests/test_source_claims.py`

**Cost:** See [the kind](files-that-start-alike-share-rows.md).

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
