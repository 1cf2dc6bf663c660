# A purge raised a day's alert that the archive had lost some times

**Status:** Fixed

**Found by:** the upgrade tester.

**How it showed:** `status` warned of a loss after a delete and a purge.

**Cause:** A purge cuts the logs before the archive has read them, and the record of that gap outlasted the times around it.

**Fix:** Before a node cuts its log for a purge, it lets a working archive read to the end, for up to 5 s. An archive that is further behind has a true gap, whose record the purge's base clears.

**Test:** `test_a_purge_leaves_no_alert_of_its_own_gap` in `tests/archive/test_lost_objects.py`, and `test_a_running_purge_raises_no_alert` in `tests/archive/test_archive_upkeep.py`.

**Cost:** With an archive, a purge takes up to two rounds of a second longer. Within ten seconds of a backup, which reads the logs too, it takes up to 5 s longer.
