# A deletion passed over a row of empty texts that the same file's load had stored

**Status:** Fixed.

**Found by:** the tester of the loading fixes, at 098f4d9.

**How it showed:** The line `"",` loaded one row into two string columns, and a deletion by that file deleted none.

**Cause:** The rule for blank lines in deletions took an empty field for a missing value, where a load reads the empty text.

**Fix:** A string column never lacks a value there.

**Test:** `tests/test_deletion_of_an_empty_row.py`.

**Cost:** None.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
