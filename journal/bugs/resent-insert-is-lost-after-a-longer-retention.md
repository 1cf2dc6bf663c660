# An insert that is sent again after a restore is lost if the retention was lengthened before it

**Status:** Open.

**Found by:** the tester of the storage fixes, at 098f4d9.

**How it showed:** A row expired after the backup, the retention was lengthened, and the key was inserted anew under `on_conflict=skip`. Sent again in that order, the insert met the old row and stored nothing.

**Cause:** A row is overdue only by the table's present retention.

**Fix:** None is right for both histories. Had the retention been lengthened before the row was due, the backup and the requests would be the same, and the insert would rightly be skipped. Judging by the shortest retention would then replace a live row. The steps of the restore say to send such a change last.

**Test:** `test_a_key_that_was_used_again_after_a_longer_retention_keeps_its_new_row[alteration_first]` in `tests/test_inserts_after_a_restore.py` is expected to fail.

**Cost:** None.
