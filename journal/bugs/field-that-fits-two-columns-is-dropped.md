# A field whose name fits two columns was left out as unknown

**Status:** Fixed

**Found by:** the `engine` tester, at c1e4fcb

**How it showed:** Under `unknown_columns=ignore`, `Fee` was dropped once the table had both `fee` and `_fee`, and a replace made the fee null.

**Cause:** The search by name gave the same answer for no column as for several.

**Fix:** Such a name is refused under either option, in a header, in JSON and in a path.

**Test:** `test_a_field_that_fits_two_columns_is_not_left_out` in `tests/loading/test_names_and_keys.py`

**Cost:** None.
