# A backup saved narrowed rights without the writes that had used the wider ones

**Status:** Fixed.

**Found by:** reading the code of [the holds](../backup-holds.md), at d7bdfce.

**How it showed:** While one partition had no leader, the others took their holds. Rows were written, and then the writer lost its right. The backup had the loss of the right and not the rows, so those could not be sent again.

**Cause:** The catalog is saved as it is after the last hold, and only changes of tables made the command take new holds.

**Fix:** So do the removal of a principal and the loss of a right. Wider rights and changes of services may still come early. No write depends on a service, and the change replays under its key.

**Test:** `test_a_right_that_is_taken_away_after_a_hold_is_not_saved_without_the_writes_that_used_it` in `tests/backups/test_holds_under_faults.py`.

**Cost:** None.
