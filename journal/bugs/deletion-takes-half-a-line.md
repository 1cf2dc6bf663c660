# `table delete --rows` took half a line for a key

**Status:** Fixed.

**Found by:** the `clients` tester, at d7bdfce.

**How it showed:** A file of keys was still being written, and ended in `1,12` of `1,1252`. The row with the id 12 was deleted.

**Cause:** Only `load` asked about a last line without a line end.

**Fix:** Both commands share that check and `--last-line`.

**Test:** `tests/test_deletion_by_half_a_line.py`.

**Cost:** Keys from a pipe wait in `TMPDIR` until it ends.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
