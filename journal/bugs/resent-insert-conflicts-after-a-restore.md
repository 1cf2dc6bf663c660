# An insert that is sent again after a restore can conflict, and leave deleted what it had put back

**Status:** Open

**Found by:** the promise tester, in the fix of [sending again after a restore](resending-after-a-restore.md).

**How it showed:** During a backup a row was deleted, inserted again beside a second row, and that second row was replaced. Sent again after the restore, the delete applied, the insert got `409`, and the first row was gone.

**Cause:** The backup holds the effects of those writes but not their keys, so they run again on a later state. That ends in the same rows only if none of them is refused.

**Fix:** None was tried. The cure is to save each partition as of the index that the backup noted at its start. The earlier fix stays, because the loss that it ended was silent, and this one comes with a `409`.

**Test:** `test_an_insert_from_during_a_backup_can_be_sent_again_after_one_of_its_rows_was_replaced`, which is expected to fail.

**Cost:** None.
