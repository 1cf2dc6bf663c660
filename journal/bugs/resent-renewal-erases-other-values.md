# An update that was sent again after a restore erased the other values of a row that had never expired

**Status:** Fixed.

**Found by:** the tester of the storage fixes, at 098f4d9.

**How it showed:** A table is ordered by the end of a subscription. An update that moved that time on by more than the retention emptied the row's other columns when it was sent again.

**Cause:** The [rule for overdue rows](../time-after-a-restore.md) took a row for gone if it was due by the new row's time, which assumes that no write comes before that time.

**Fix:** That case was removed. An update starts an overdue row anew only if it would otherwise be stale.

**Test:** `tests/test_renewals_after_a_restore.py`.

**Cost:** As in 0.4.0, an update that made an expired row anew gets that row's other values back, since nothing tells it from a renewal. `test_an_update_that_made_an_expired_row_anew_brings_no_old_value_back` is expected to fail.

**What cannot be fixed:** A row ends at 10:00, has the plan `gold`, is due at 11:00, and is in a backup of 10:30. An update without a plan moves its end to 12:00.
If that came at 10:50, the row keeps `gold`. If it came at 11:20, it made a new row without a plan. The backup, the request and the time of the restore are the same in both, and the
old cluster, which alone knew, is gone. Any rule is wrong for one of them, and this one erases nothing. Only a client that sends the time of a write's first arrival could tell them apart.

**Since:** Tests named here were removed in ea997dd1, when [the archive](../archive.md) replaced sending writes again, and `tests/archive/` and `tests/backups/` test restores.
