# An export in `country=DE/` folders loses that column

**Status:** Fixed

**Found by:** the `clients` tester, at b4b186c

**How it showed:** The column was null in every row, and missing from the proposal.

**Cause:** Nothing looked at the path.

**Fix:** Such a file is refused until `--folders=columns` or `--folders=ignore` is given. Storing it unasked would give the rows of a table
without a key other digests than an earlier load did.

**Test:** `tests/loading/test_load_advice.py`, `test_a_column_that_the_path_names_is_stored_or_refused`

**Cost:** Loads from such folders need the option.
