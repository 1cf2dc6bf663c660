# The option null did not apply to the value of a folder

**Status:** Fixed.

**Found by:** reading the code, at d7bdfce.

**How it showed:** With `--null=NULL`, a file in `country=NULL/` stored the text, and one in `year=NULL/` was refused.

**Cause:** Only Hive's name for no value was known there.

**Fix:** In a nullable column that text is no value. `null_folders=keep` reads a file as before, and a table without a key names that option in place of storing the file twice.

**Test:** `tests/test_nulls_in_folders.py`.

**Cost:** One more option. In a table with a key, such a file now conflicts with its stored rows until it has that option.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
