# An archive that is stopped during its outage leaves two primaries

**Status:** Fixed in 0.10.0. If that node restarts, from `upgrade finish` on the standby.

**Found by:** the tester of the fixes of the standby.

**How it showed:** After `archive stop --abandon` a plain `promote` succeeded with 0 of 100 rows, and both clusters took writes.

**Cause:** The mark was tried once.

**Fix:** The node tries every 5 s, until it is stored, the place is started again, or it is another cluster's. A restart ends that. [A plain `promote` waits for the primary's answer](planned-switch-leaves-a-slow-primary.md), so the mark only spares it the wait.

**Test:** `test_an_archive_that_was_stopped_in_an_outage_says_so_when_it_is_back` and `test_a_stop_that_left_no_mark_leaves_one_primary` in `tests/archive/test_bad_links.py`. The second replaces `test_the_mark_of_a_stop_outlasts_a_restart`, which asked for the mark itself.

**Cost:** A request every 5 s to a place that has gone for good, until that node restarts.

**What failed:** Weighed, not built: to keep the owed mark in the catalog. A `promote` could still come before the mark, or while the primary alone cannot reach the archive.
