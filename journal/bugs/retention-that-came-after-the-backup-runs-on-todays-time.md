# A retention that was set after the backup expires rows by today's time while writes are sent again

**Status:** Fixed.

**Found by:** the tester of the rows' mends.

**How it showed:** No table had `retention_s` at the backup. One got it afterwards, two rows were updated, and one of them expired later. In the restored cluster the `PUT` and the update were sent again in their order, at once. The update
got `409 row_missing`, and the row that lives kept its old value. If the table has its retention before the backup, the update applies.

No fix caused it: [the fix](resent-update-meets-an-expired-row.md) misses it, and 0.3.0 does the same. The README's known issue names only rows that expire while the resending runs.

**Cause:** `FinishRestore` takes the backup's time only if one of the backup's own tables has a retention, but step 5 also sends later changes of tables again.

**Fix:** The [one rule for the time after a restore](../time-after-a-restore.md) applies to every restore.

**Test:** `test_an_update_is_sent_again_to_a_table_that_got_its_retention_after_the_backup[after]` in `tests/test_time_of_a_restore.py`.

**Cost:** If `accept-time` is forgotten, a retention that is set within seven days of any restore keeps rows until then.

**Since:** Tests named here were removed in ea997dd1, when [the archive](../archive.md) replaced sending writes again, and `tests/archive/` and `tests/backups/` test restores.
