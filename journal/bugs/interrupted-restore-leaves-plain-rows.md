# An interrupted restore into another number of partitions leaves rows in the clear

**Status:** Fixed

**Found by:** the known-issues tester, at 3032c238.

**How it showed:** They stayed in `TMPDIR`.

**Cause:** Only a destructor removes the folder.

**Fix:** The scratch files are pages of one file that is unlinked before its first byte, so no signal or crash leaves it. Unlinking each file would have needed a descriptor for each block.

**Test:** `test_a_killed_restore_leaves_no_file` in `tests/backups/test_other_partitions.py`.

**Cost:** Each scratch file is rounded up to 16 KiB.
