# A Delta mirror ignored the schema in its log

**Status:** Fixed in 0.10.0.

**Found by:** the tester who works from other systems' bug reports, and the reviewer of what the code assumes of other programs.

**How it showed:** `--timezone` moved instants, partition values differed from those in files, and the hidden columns of row tracking were refused.

**Cause:** Files were read by their own columns and marks.

**Fix:** The log says which columns are read and which times are instants, and types the partition values. A reader's version above 3 is refused.

**Test:** `tests/loading/test_logged_schemas.py`.
