# A restarted connector took a mirror through earlier states

**Status:** Fixed in part. Open for a replay of over 250,000 events.

**Found by:** the reviewer of the project's admitted faults.

**How it showed:** A settled payment was pending again.

**Cause:** Offsets alone ordered the changes.

**Fix:** The follower passes over an event that it has seen, if its row has had a greater `source.lsn` since. At each start it reads the last 250,000 messages again, to know them.

**Test:** `test_a_replayed_event_takes_no_row_back`, `test_a_replay_is_known_after_a_restart`, `Replays.*`. The long case of the second is expected to fail.

**Cost:** Up to 30 MB, and parsing `source`. Each start of a mirror of Debezium's events is later by that reading.

**What failed:** Passing over every lower LSN would drop all changes after the database is restored or replaced. With the time of the commit beside it, a clock that steps back would do the same. Either loses a change for good, where a replay only passes through earlier states.

**What is left:** It knows only recent events that have an `lsn`, and after a start only those that compaction has left.
