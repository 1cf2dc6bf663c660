# Right after a rescue, a read gets a final `404` and a call a final `500` for a table that the last disk had missed

**Status:** Fixed.

**Found by:** CI, at e23e0e2, where `test_a_partition_that_goes_on_with_an_old_copy_learns_of_the_changes_of_tables` failed now and then.

**How it showed:** A partition went on from a replica that had missed the creation of a table, and an old copy of another. For about a second, a read of rows got `404 unknown_table` and a call `500 table_missing`, in three runs of three with clients that kept asking.
A call that read a column which the partition had missed got the same. The refusal was never published, as only responses are, so a repeat under the same key was answered.

**Cause:** A `PartitionVersion` could not tell a dropped table from one that is yet to come. The [fix for writes](rescued-partition-denies-a-table-at-first.md) had left out all that reads from a version: reads of rows, calls, and the look-ups before a load or a deletion.

**Fix:** A version shares the partition's set of dropped tables. Any other missing table, and any missing column, is `503 table_pending`. Reads and look-ups ask again until their deadline.
Writes, deletes and claims already made that difference. Backups and purges read no table by its id, and wait for a drop that a partition has missed.

**Test:** `PartitionTest.AReadTellsATableThatIsYetToComeFromADroppedOne` and `tests/rescues/test_reads_right_after_a_rescue.py`.

**Cost:** One pointer in each version.
