# A harmless late change stops the follower of a compacted, transactional topic

**Status:** Open.

**Found by:** a review of the known issues.

**How it showed:** With `version_by`, a stale change just after the marker of a commit stops it.

**Cause:** The marker takes an offset that no consumer sees, like a delete that compaction has dropped.

**Fix:** Not tried. librdkafka gives no markers to its caller.

**Test:** `test_a_late_change_may_follow_the_marker_of_a_commit`, expected to fail.
