# A decimal comma multiplied a Parquet file's partition value by 1,000

**Status:** Fixed.

**Found by:** the clients tester.

**How it showed:** `rate=1.085/` was stored as 1085.

**Cause:** Folders are read as text, but writers spell numbers there with a point.

**Fix:** Such a folder is refused, since a path does not say whether it was a number or a text.

**Test:** `test_a_decimal_comma_does_not_make_thousands_of_a_folders_number`. The first script expects the row, and so stops at the refusal, with nothing stored.

**Cost:** With `--folders=columns` it is refused even if the file has the column too. `--folders=ignore` loads that.
