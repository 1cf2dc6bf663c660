# If a piece of a long file ended in a deleted row, the later pieces were not checked before the claim moved

**Status:** Fixed.

**Found by:** the tester of the loading fixes, at 098f4d9.

**How it showed:** The last row of a stored file's first piece was deleted. A file that parted from it at a later, updated row lost the rows before that, and a refused file kept the claim.

**Cause:** The node and `load` both took a missing last row for the end of what is stored.

**Fix:** The later pieces are shown until one has no stored row at all.

**Test:** `tests/test_piece_ends_in_a_deleted_row.py`.

**Cost:** A grown file of several pieces sends one more of them twice. Not measured.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
