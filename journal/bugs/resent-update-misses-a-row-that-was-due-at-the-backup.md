# An update that is sent again is refused if one of its rows was due at the backup, but not yet dropped

**Status:** Fixed.

**Found by:** the operator tester, at d0bcc98. 0.4.0 has it too.

**How it showed:** Rounds of expiry are ten minutes apart, so a backup holds rows that are due by its time. Just after the backup, one update renews such a row and changes a fresh one, and gets `200`. The restored cluster drops the first row in its first round. Sent again, the update gets `409 row_missing`: the renewed row is lost, and the fresh row keeps its old values, as do all others of that body in the partition.
It breaks D1 across a restore, and operations.md ("so that an update that is sent again finds its rows"). It needs no fault.

**Cause:** The hold lets rows expire by the backup's time, which the old cluster's last round had not reached. The gap is up to `expire_rows_interval`, and more if a partition's expiry had been held up.

**Fix:** During the hold, no row expires. 0.5.0 let them expire by the time an hour before the backup, which [erased filled-in history](backfill-is-lost-by-the-steps-of-a-restore.md).

**Test:** `tests/test_due_rows_of_a_backup.py`.

**Cost:** Rows that were due at the backup stay until the hold ends, as later ones do.

**Since:** Tests named here were removed in ea997dd1, when [the archive](../archive.md) replaced sending writes again, and `tests/archive/` and `tests/backups/` test restores.
