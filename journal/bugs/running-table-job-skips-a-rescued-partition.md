# A rescued partition never learns of a table whose job was still running at the `declare-lost`

**Status:** Fixed.

**Found by:** the tester of the rescue's mends, at 19dbda9. No fix caused it; the one for [a rescued partition's tables](rescued-partition-lacks-a-table.md) misses it.

**How it showed:** Nodes 1 and 2 of seven were down, so a creation of a table stayed pending. The disks of 6 and 7 were then lost, and declared in one command, and 1 and 2 returned. The cluster became healthy and
the creation got `200`, but a write got a final `404 unknown_table` from the partition on {1, 6, 7}. With node 2 up throughout, it passes. It breaks E1. By the code, a pending alteration or drop has the same gap.

**Cause:** `repeat_table_jobs` uses `try_emplace`, which leaves a pending job as it is. `TableJobs::deliver` remembers the partitions that have logged it, and retries only the others. The rescued one had logged it on the two lost disks.

**Fix:** The partition's leader [compares its tables with the catalog](rescued-partition-lacks-a-table.md), whichever way it came to miss a change.

**Test:** `test_a_rescued_partition_learns_of_an_unfinished_creation[running]` in `tests/rescues/test_rescue_during_a_table_job.py`.

**Cost:** None.
