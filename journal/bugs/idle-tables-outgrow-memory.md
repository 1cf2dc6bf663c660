# Many tables in many partitions take memory that nothing counts

**Status:** Open.

**Found by:** the `stress` tester, at b4b186c.

**How it showed:** 230 tables with a few rows in each of 1,200 partitions took 1 GiB, also after a restart.

**Cause:** Each table has about 3.6 KB of state in each replica, which is in no budget.

**Fix:** None yet. The rows of such tables are now [held to their budget](small-entries-outgrow-memory.md). What is left needs a smaller
idle table, or a refusal of a table for which a node has no room.

**Test:** `test_idle_tables_take_little_memory_in_each_partition`, expected to fail.

**Cost:** None.
