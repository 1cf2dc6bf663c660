# After a `declare-lost` of several nodes, no row of any table expires while one partition has no leader

**Status:** Fixed

**Found by:** the tester of the rescue's mends, at 19dbda9. The fix for [a rescued partition's tables](rescued-partition-lacks-a-table.md) caused it.

**How it showed:** Three nodes of seven died, with all the disks of some partitions. Rows went on expiring in the partitions that served. After `declare-lost` of the three, they no longer did. It breaks T2, as most nodes answered.
The manual says only that tables cannot be changed meanwhile.

**Cause:** `repeat_table_jobs` queues a job for every table, a job ends only when every partition has logged it, and `Retention::expire` skips a table that has a job. With a partition that has no disk left, that is for good.

**Fix:** Expiry goes on beside a job that only repeats the table's present version.

**Test:** `tests/writes/test_expiry_after_a_declaration.py`

**Cost:** None.
