# Many tables in many partitions take memory that nothing counts

**Status:** Open for tables with rows, and fixed for idle ones.

**Found by:** the `stress` tester, at b4b186c.

**How it showed:** 230 tables with a few rows in each of 1,200 partitions took 1 GiB, also after a restart.

**Cause:** Each table has about 3.6 KB of state in each replica, which is in no budget.

**Fix:** In a partition where it has never had a row, a table has no state of its own, and shares one empty version with all others. The rows of small tables are
[held to their budget](small-entries-outgrow-memory.md). A table that has a row in a partition still takes about 4 KB there. Caches shrink
to make room for that, but only to their floor. The rest needs a refusal of a table for which a node has no room.

**What failed:** Making the state smaller. In a heap profile of the test, memory tables took 13 MB, the tables' state 8 and the write ids 4. Allocating a journal's
queue only for its first reader took the growth from 30 MiB to 25, where the test allows 15, and was not kept. No smaller size is a bound. That needs
a node's memory in the catalog, to refuse a table, or the state of cold tables on disk.

**Test:** `test_idle_tables_take_little_memory_in_each_partition`. `test_tables_with_a_row_in_each_partition_take_little_memory` is a strict expected failure: the node grows by 29 or 30 MiB, where it allows 15.

**Cost:** A partition's first row in a table looks like a restore to slices and table copies, which are made again for it (not measured).
