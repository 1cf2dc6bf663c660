# A node that had lost its log kept erased results through a purge

**Status:** Fixed.

**Found by:** the storage fix tester.

**How it showed:** Its result groups had moved away while it was down. After every result was erased and the purge had returned, its files still had all 50.

**Cause:** It cleared only the ranges of groups with a folder or a tombstone, and both had gone with the log.

**Fix:** The first purge of each run clears the range of every result group that has no replica on the node. That is not done at the start, when they may be the last copy, so until a purge they keep their room.

**Test:** `tests/erasure/test_stray_results.py`.

**Cost:** That purge rewrites the files around each such range. It was not measured.
