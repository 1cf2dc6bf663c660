# An insert that is sent again after a restore can conflict, and leave deleted what it had put back

**Status:** Fixed.

**Found by:** the promise tester, in the fix of [sending again after a restore](resending-after-a-restore.md).

**How it showed:** During a backup a row was deleted, inserted again beside a second row, and that second row was replaced. Sent again after the restore, the delete applied, the insert got `409`, and the first row was gone.

**Cause:** The backup holds the effects of those writes but not their keys, so they run again on a later state. That ends in the same rows only if none of them is refused.

**Fix:** Each partition is saved as it was at the backup's start, with exactly the keys of the writes that it had by then: see
[backup-holds.md](../backup-holds.md). A write that is sent again then either replays or meets the rows that it first met.

**Test:** `test_an_insert_from_during_a_backup_can_be_sent_again_after_one_of_its_rows_was_replaced`, and `tests/backups/test_backup_holds.py`.

**Cost:** See that entry. Backups have format 5, and manifests of format 4 have the holds.
