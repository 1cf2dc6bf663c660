# An archive that is stopped during its outage leaves two primaries

**Status:** Partly fixed. Open if that node restarts before the archive is back.

**Found by:** the tester of the fixes of the standby.

**How it showed:** After `archive stop --abandon` a plain `promote` succeeded with 0 of 100 rows, and both clusters took writes.

**Cause:** The mark was tried once.

**Fix:** The node tries every 5 s, until it is stored, the place is started again, or it is another cluster's.

**Test:** `test_an_archive_that_was_stopped_in_an_outage_says_so_when_it_is_back` in `tests/archive/test_bad_links.py`. `test_the_mark_of_a_stop_outlasts_a_restart` is expected to fail.

**Cost:** A request every 5 s to a place that has gone for good, until that node restarts.

**What failed:** Not tried: to keep the owed mark in the catalog, which would close the rest.
