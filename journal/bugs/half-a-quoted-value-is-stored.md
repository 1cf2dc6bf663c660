# `load` stored half of a quoted value

**Status:** Fixed.

**Found by:** the `clients` tester, at d7bdfce.

**How it showed:** A file that was still being written ended between the two quotes of a pair. The cut text was stored.

**Cause:** A last line that ended with a quote passed for whole.

**Fix:** It no longer does if the file has a writer, or ends with a block. A file that has only changed lately keeps the exception, since finished exports often end so.

**Test:** `tests/test_half_a_quoted_value.py`.

**Cost:** None.
