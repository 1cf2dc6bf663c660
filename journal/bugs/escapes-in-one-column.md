# `--backslashes=escape` was ignored in a file of one column

**Status:** Fixed.

**Found by:** the `clients` tester, at d7bdfce.

**How it showed:** A deletion of an export of keys left the row whose key had a backslash.

**Cause:** A header of one name got the comma as its delimiter.

**Fix:** Under that option it gets the tab.

**Test:** `tests/loading/test_escapes_in_one_column.py`.

**Cost:** Such a file is now read otherwise. A table without a key refuses it if it holds the old reading.
