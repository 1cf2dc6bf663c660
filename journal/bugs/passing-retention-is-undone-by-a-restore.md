# Rows that a passing retention had erased come back with a restore

**Status:** Open.

**Found by:** the `operator` tester, at d7bdfce.

**How it showed:** After a backup, a retention went from 90 days to 7 and then to 60. Both changes were sent again after the restore. A row of 30 days' age, which the old cluster had dropped, stayed.

**Cause:** Expiry is no request that can be sent again, and the short retention lasts only from one change to the next.

**Fix:** None was tried. The changes do not say when they first came, nor whether a round of expiry fell between them. To expire by today's time at the first change would drop acknowledged rows that the old cluster had kept.

**Test:** `test_rows_that_a_passing_retention_erased_do_not_outlive_a_restore` in `tests/test_retention_sent_again.py` is expected to fail, unless a round of expiry falls between the changes.

**Cost:** None.
