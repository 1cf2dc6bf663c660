# `--folders=columns` did nothing from within the folder

**Status:** Fixed.

**Found by:** the connectors tester, at eff5589.

**How it showed:** `cd country=DE && tallyhost load t part-0.csv --folders=columns` stored null for a nullable `country`.

**Cause:** Only the folders in the given path count.

**Fix:** The option is refused if the path names no such folder while the file lies in one. A path that names some of them is taken as it is, as the manual says: folders far above a file need not be meant.

**Test:** `test_a_folders_column_is_stored_or_refused_from_within_it` in `tests/test_years_and_folders.py`.

**Cost:** None.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
