# Rows that a passing retention had erased come back with a restore

**Status:** Fixed in 0.7.0: [a backup is one cut, and an archive replaces sending again](../archive.md). The rest of this page is about 0.6.0.

**Found by:** the `operator` tester, at d7bdfce.

**How it showed:** After a backup, a retention went from 90 days to 7 and then to 60. Both changes were sent again after the restore. A row of 30 days' age, which the old cluster had dropped, stayed.

**Cause:** Expiry is no request that can be sent again, and the short retention lasts only from one change to the next.

**Fix:** None is right for both of two histories. A row is 5 days old at the backup, and the restore comes 10 days later. In between, the retention goes to 7 days and then to 60.
If both changes came on the first day, the row lives. If they came on the ninth, it was erased. The backup and the two requests are the same, so to erase the row would lose acknowledged data in the first.
Even a row that was 30 days old at the backup, as in the test, lived on in the old cluster if no round of expiry fell between the changes, and the requests do not show that. Step 7 of the restore leaves it to the operator, who can know.

**Test:** `test_rows_that_a_passing_retention_erased_do_not_outlive_a_restore` in `tests/test_retention_sent_again.py` is expected to fail.

**Cost:** None.
