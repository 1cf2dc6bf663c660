# An insert that is sent again after a restore is lost if the retention was lengthened before it

**Status:** Fixed in 0.7.0: [a backup is one cut, and an archive replaces sending again](../archive.md). The rest of this page is about 0.6.0.

**Found by:** the tester of the storage fixes, at 098f4d9.

**How it showed:** A row expired after the backup, the retention was lengthened, and the key was inserted anew under `on_conflict=skip`. Sent again in that order, the insert met the old row and stored nothing.

**Cause:** A row is overdue only by the table's present retention.

**Fix:** None is right for both of two histories. A row is due at 11:00 and is in a backup of 10:30. The retention is lengthened, and at 11:40 the row's key is inserted under `skip`.
If the change came at 11:20, the row had gone and the insert was stored. If it came at 10:50, the row lived and the insert was skipped. The backup, the two requests and their order are the same, so a restored cluster
does the same for both. To store the insert would overwrite an acknowledged row that is still alive in the second. An operator who knows which it was can [put the change off](backfill-is-lost-by-the-steps-of-a-restore.md).

**Test:** `test_a_key_that_was_used_again_after_a_longer_retention_keeps_its_new_row[alteration_first]` in `tests/test_inserts_after_a_restore.py` is expected to fail.

**Cost:** None.
