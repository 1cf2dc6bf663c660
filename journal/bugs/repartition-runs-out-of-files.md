# A restore into another number of partitions ran out of open files

**Status:** Fixed

**Found by:** the archive tester, at 3032c238.

**How it showed:** It failed under the usual soft limit of 1,024.

**Cause:** Only nodes raised their limit.

**Fix:** All scratch files [share one descriptor](interrupted-restore-leaves-plain-rows.md). Raising the soft limit, which was tried first, left the fault under a low hard limit.

**Test:** `test_a_restore_has_more_blocks_than_it_may_open_files` in `tests/backups/test_other_partitions.py`.

**Cost:** None.
