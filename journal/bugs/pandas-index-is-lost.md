# An evenly spaced index of pandas was loaded as nulls

**Status:** Fixed in 0.10.0.

**Found by:** the tester who works from other systems' bug reports.

**How it showed:** The years 2024 to 2026 became three nulls.

**Cause:** pandas keeps such an index only in the file's metadata.

**Fix:** A named range there is a column. A table that lacks it needs no option.

**Test:** `test_an_index_of_pandas_is_a_column`.
