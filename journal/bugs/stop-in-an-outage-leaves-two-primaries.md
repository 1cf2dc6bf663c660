# An archive that is stopped during its outage leaves two primaries

**Status:** Fixed. A primary that reaches neither the archive nor the standby counts as [cut off](planned-switch-leaves-a-slow-primary.md).

**Found by:** the tester of the fixes of the standby.

**How it showed:** After `archive stop --abandon` a plain `promote` succeeded with 0 of 100 rows, and both clusters took writes.

**Cause:** The mark was tried once, and later by one node only. That node also forgot it if it started with a catalog from before the stop.

**Fix:** Each holder of the catalog notes the place on its disk while the archive runs. A note of another place than the catalog's is an owed mark, which the catalog's leader and the node that took the command try every 5 s. A running primary also answers `promote` directly.

**Test:** `test_an_archive_that_was_stopped_in_an_outage_says_so_when_it_is_back` and the two `test_the_mark_of_a_stop_outlasts_…` in `tests/archive/test_bad_links.py`.

**Cost:** A request every 5 s from each of those nodes to a place that has gone for good, until `cluster/stopped` is deleted there and it restarts.

**What failed:** Not built: to keep the owed mark in the catalog, which would have waited for a level.
