# A rescued partition never learns of the changes of tables that its survivor had missed

**Status:** Fixed.

**Found by:** the consensus fix tester.

**How it showed:** After `declare-lost` of two disks, writes to a listed table got a final `404` from one partition, or a dropped table's rows outlived a purge. 0.3.0 does the same.

**Cause:** A change of a table reaches the partitions once. Nothing repeated it when a partition went back in time.

**Fix:** In 0.4.0, a `declare-lost` that names several nodes queues a job for every table, and a drop for each of the 256 highest ids that are no longer in use. `status` shows those as `#ID`.
Since 0.5.0, once any disk has been declared lost, a partition's leader also compares its tables with the catalog, at its election and every `sweep_interval` (`TableKeeper`). It puts what is missing or older into the log itself.
It never drops a table on the word of its own copy of the catalog, which an earlier release may have left split. It sends `RepeatDrop`, and the catalog's group queues the drop if that id is no longer in use.

**Test:** `tests/rescues/test_tables_after_a_rescue.py`, `tests/rescues/test_rescued_tables.py` and `Commands.OnlyTheDropOfADroppedTableIsRepeated`.

**Cost:** Catalog format 6. After a declaration of several nodes, tables cannot be changed until every partition has a leader again. A purge or a backup gets `503` while a partition still has a dropped table.

**What failed:** The jobs alone. They missed a declaration of one node beside an old copy of another, drops beyond the 256, and [a job that was running](running-table-job-skips-a-rescued-partition.md). They stay, as the catalog's log entries of 0.4.0 must apply as they did.
