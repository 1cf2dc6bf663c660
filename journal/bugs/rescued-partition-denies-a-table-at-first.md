# Right after a rescue, a write gets a final `404` for a table that the last disk had missed

**Status:** Fixed.

**Found by:** the tester of the rescue's mends, at 19dbda9. No fix caused it; the one for [a rescued partition's tables](rescued-partition-lacks-a-table.md) leaves this window.

**How it showed:** A table was made while one node of five was down. The two other disks of a partition were lost, and declared in one command. A write that was sent once the command had ended, and repeated on `503`,
got `404 unknown_table` with `retryable: false`, in eight runs of eight. A client that has been retrying through the outage is in the same position. After `status` is clean the write succeeds. It breaks E1.

**Cause:** The partition serves from its election, and a waiting write reaches it before the next attempt of `TableJobs::deliver`. Its "unknown table" is passed on as final, though the catalog lists the table and has a job for it.

**Fix:** A new leader [proposes the missing tables](rescued-partition-lacks-a-table.md) at its election, before the writes that have waited. A write that comes first all the same gets `503 table_pending`, unless the partition has the id among its dropped ones.

**Test:** `test_a_rescued_partition_does_not_deny_a_listed_table[at_once]` in `tests/rescues/test_writes_right_after_a_rescue.py`.

**Cost:** None.
