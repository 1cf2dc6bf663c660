# A purge raised a day's alert that the archive had lost some times

**Status:** Fixed in part

**Found by:** the upgrade tester.

**How it showed:** `status` warned of a loss after a delete and a purge.

**Cause:** A purge cuts the logs before the archive has read them, and the record of that gap outlasted the times around it.

**Fix:** The purge's base clears the record of a gap. The warning can still show while the purge runs.

**Test:** `test_a_purge_leaves_no_alert_of_its_own_gap` in `tests/archive/test_lost_objects.py`.

**Cost:** None.
