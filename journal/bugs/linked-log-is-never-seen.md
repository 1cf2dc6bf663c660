# A log was skipped if its link moved twice unseen

**Status:** Fixed in 0.10.0.

**Found by:** the reviewer of the project's admitted faults.

**How it showed:** The follower was down over two rotations, and one hour was missing.

**Cause:** It knew only the targets that it saw.

**Fix:** After a start or a pause it looks beside the link's target, for a log with the same name but for digits, a time in between and no record. It stops there.

**Test:** `test_a_log_that_its_link_has_named_unseen_stops_it`.

**What failed:** Loading that log unasked could take another writer's.

**What is left:** It sees nothing if the last known log has been removed.
