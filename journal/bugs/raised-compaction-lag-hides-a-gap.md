# A raised compaction lag hides an earlier compaction

**Status:** Open.

**Found by:** the reviewer of the second fixes.

**How it showed:** A topic was compacted behind a stopped follower, and then its `min.compaction.lag.ms` was raised. The next follower kept
a stale long text, and was current.

**Cause:** `Gaps::may_hide_changes` takes the present setting to have always held.

**Fix:** None yet. The note would have to keep the earlier setting.

**Test:** `test_a_raised_compaction_lag_hides_no_gap` in `tests/follow/test_open_kafka_bugs.py`, expected to fail.
