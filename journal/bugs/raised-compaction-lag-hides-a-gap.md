# A raised compaction lag hides an earlier compaction

**Status:** Fixed

**Found by:** the reviewer of the second fixes.

**How it showed:** A topic was compacted behind a stopped follower, and then its `min.compaction.lag.ms` was raised. The next follower kept
a stale long text, and was current.

**Cause:** `Gaps::may_hide_changes` takes the present setting to have always held.

**Fix:** From level 2 on, the note keeps the lowest settings that the topic is known to have had since the table was current, and those judge a gap. That also covers a raised `delete.retention.ms`, and a topic that is no longer compacted. `--skip-lost` lets them go.

**Test:** `test_a_raised_compaction_lag_hides_no_gap`.

**Cost:** A field in the note. The follower asks for the settings at its start and once a minute, and needs the answer only at a gap. To wait for it at the start, as a first try did, held up every follower of a broker that does not answer. Kafka keeps no history of them, so a setting that is lowered and raised again between two questions cannot be seen.
