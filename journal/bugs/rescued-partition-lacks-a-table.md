# A rescued partition never learns of the changes of tables that its survivor had missed

**Status:** Fixed in part

**Found by:** the consensus fix tester.

**How it showed:** After `declare-lost` of two disks, writes to a listed table got a final `404` from one partition, or a dropped table's rows outlived a purge. 0.3.0 does the same.

**Cause:** A change of a table reaches the partitions once. Nothing repeated it when a partition went back in time.

**Fix:** A `declare-lost` that names several nodes queues a job for every table, and a drop for each of the 256 highest ids that are no longer in use. `status` shows those as `#ID`.

**Test:** `tests/test_tables_after_a_rescue.py` and `tests/test_rescued_tables.py`. The latter's `test_a_partition_that_goes_on_with_an_old_copy_learns_of_a_creation` is expected to fail.

**Cost:** Tables cannot be changed until every partition has a leader again. A missed drop beyond those 256 is not repeated, nor is anything after a declaration of one node beside an old copy of another. Repeating the jobs at every declaration would mend that; there was no time to test it.
