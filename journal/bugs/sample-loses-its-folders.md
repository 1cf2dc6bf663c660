# `tallyhost test` lost a column that a sample's path names

**Status:** Fixed.

**Found by:** the `clients` tester, at d7bdfce.

**How it showed:** A sample under `country=DE/` gave null for that column.

**Cause:** `test` had a reader of its own, without the options for files.

**Fix:** `test` and `table delete --rows` share `read_whole`.

**Test:** `tests/sdk/test_samples_in_folders.py`.

**Cost:** None.
