# An archive that is stopped during its outage leaves two primaries

**Status:** Fixed in part. Open while that node is down or cannot reach the archive, when the primary counts as [cut off](planned-switch-leaves-a-slow-primary.md).

**Found by:** the tester of the fixes of the standby.

**How it showed:** After `archive stop --abandon` a plain `promote` succeeded with 0 of 100 rows, and both clusters took writes.

**Cause:** The mark was tried once.

**Fix:** The node notes the owed mark on its disk before it stops the archive. It tries every 5 s, also after a restart, until the mark is stored, the place is started again, or it is another cluster's.

**Test:** `test_an_archive_that_was_stopped_in_an_outage_says_so_when_it_is_back` and `test_the_mark_of_a_stop_outlasts_a_restart` in `tests/archive/test_bad_links.py`.

**Cost:** A request every 5 s to a place that has gone for good, until `cluster/stopped` is deleted from that node and it restarts.

**What failed:** Not tried: to keep the owed mark in the catalog, which would also outlast the loss of that node.
