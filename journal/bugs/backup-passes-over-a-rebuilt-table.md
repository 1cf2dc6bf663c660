# A backup ended well without a table's rows, if it was rebuilt beside a scratch table

**Status:** Fixed

**Found by:** the second storage fix tester, in an attempt to [let backups end beside a scratch table](scratch-table-stops-backups.md).

**How it showed:** A table was rebuilt through a temporary one in the last two passes. The backup exited with 0, and the restored table was empty.

**Cause:** A table that was younger than the backup was taken for harmless, though it held rows from before the backup.

**Fix:** That attempt was undone. Partitions now [hold their state of the start](../backup-holds.md).

**Test:** `test_a_table_that_is_rebuilt_beside_a_scratch_table_is_in_the_backup`.

**Cost:** See that entry.
