# A backup that ran while a table moved to a new one held its rows in neither

**Status:** Fixed.

**Found by:** the operations tester, at b4b186c.

**How it showed:** A table was copied to a new one and dropped during a backup. The backup ended well, and the restored cluster had no rows.

**Cause:** The catalog of the end dropped the table also from partitions that were read before the new one was filled.

**Fix:** Partitions [hold their state of the start](../backup-holds.md). At first they were read again after each drop, which
[let a scratch table stop backups](scratch-table-stops-backups.md).

**Test:** `test_a_table_that_moves_to_a_new_one_during_a_backup_is_saved_and_the_move_can_be_repeated`.

**Cost:** See that entry.
