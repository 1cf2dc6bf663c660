# Writes that were sent again after a restore took back an update

**Status:** Fixed.

**Found by:** the tables tester, at c1e4fcb.

**How it showed:** During a backup a row was replaced, then updated beside another, which was then deleted. Sent again, the replace applied and the update
got `409`.

**Cause:** As for [the insert that conflicted](resent-insert-conflicts-after-a-restore.md): the backup had later rows and a later catalog than its start.

**Fix:** Both are saved [as of the start](../backup-holds.md). A backup of 0.3.0 still has the later state.

**Test:** `test_an_update_from_during_a_backup_can_be_sent_again_after_one_of_its_rows_was_deleted`.

**Cost:** See that entry.
