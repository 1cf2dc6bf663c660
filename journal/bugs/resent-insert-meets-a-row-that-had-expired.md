# An insert that is sent again after a restore meets a row that had expired, and is lost

**Status:** Fixed.

**Found by:** the tester of the rows' mends.

**How it showed:** A row expired after the backup, and its primary key was then inserted anew, with a `200`. The operator restored, sent that write again under its key, and ran `accept-time`, as steps 5 and 6 say. Under
`on_conflict=skip` the write got `200` with `skipped: 1`, and after `accept-time` the table had no such row at all. Under `reject` it got `409 row_conflict`, and the partition stored none of its rows. `replace` keeps the row.

**A fix caused it** (42587b9, [the restored cluster's time](resent-update-meets-an-expired-row.md)). 0.3.0 passes the same test, once a round of expiry has run after the restore.

**Cause:** The time goes on from the backup's, so every row that expired between the backup and the loss lives again during the resending. Step 6 promises that the writes "find the rows that they found at first", but these had found none. Running
`accept-time` first brings back the failed update that the fix was for. Neither order suits a table that has both.

**Fix:** Under the [one rule for the time after a restore](../time-after-a-restore.md), a row that has expired by today keeps out no row with a later time.

**Test:** `test_a_key_that_was_used_again_after_its_row_expired_keeps_its_new_row` and `test_an_overdue_row_keeps_out_no_later_row_and_a_live_one_still_does` in `tests/test_time_of_a_restore.py`.

**Cost:** See that entry.

**Since:** Tests named here were removed in ea997dd1, when [the archive](../archive.md) replaced sending writes again, and `tests/archive/` and `tests/backups/` test restores.
