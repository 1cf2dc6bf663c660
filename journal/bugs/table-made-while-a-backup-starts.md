# A table that was made and altered while a backup took its holds was saved with a later definition than its rows

**Status:** Fixed.

**Found by:** the `operator` tester, at d7bdfce.

**How it showed:** While one partition had no leader, a table was created, written to and given `version_by`. Sent again after the restore, replaces with lower versions were stale, though they had applied at first.

**Cause:** [The check for altered tables](backup-saves-a-later-catalog.md) looked only at those that were there before the first hold.

**Fix:** A new table that is past its first version makes the command take new holds too. So does a new principal that has lost a right.

**Test:** `tests/backups/test_table_made_while_a_backup_starts.py`.

**Cost:** None.
