# A Parquet NaN became the text `nan` in a string column

**Status:** Fixed

**Found by:** the `engine` tester, at c1e4fcb

**How it showed:** A missing id of a float column was stored as `nan`, though the manual says that NaN is refused.

**Cause:** The converter left the refusal to the reader of numbers, which a string column does not use.

**Fix:** The converter refuses it unless `--null` is given. `--null=nan` is refused for a file whose rows are stored with the text.

**Test:** `test_a_nan_is_no_text_unasked_and_its_option_doubles_nothing` in `tests/test_old_readings.py`

**Cost:** Such files need an option.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
