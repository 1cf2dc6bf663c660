# `load` stored half of a quoted value

**Status:** Fixed.

**Found by:** the `clients` tester, at d7bdfce.

**How it showed:** A file that was still being written ended between the two quotes of a pair. The cut text was stored.

**Cause:** A last line that ended with a quote passed for whole.

**Fix:** A plain local CSV file whose last line has no line end needs `--last-line`, whatever that line ends with, in any table and at any age. Earlier fixes made exceptions for a last quote, but `1,"{"` may be finished or not.

**Test:** `tests/loading/test_unfinished_files.py`.

**Cost:** A finished file without a last line end needs `--last-line=whole`.
