# A restarted connector took a mirror through earlier states

**Status:** Fixed in part. Open for a replay of over 3.5 million events, or of ones that the topic has dropped.

**Found by:** the reviewer of the project's admitted faults.

**How it showed:** A settled payment was pending again.

**Cause:** Offsets alone ordered the changes.

**Fix:** The follower passes over an event that it has seen, if its row [surely has that or a later one](replay-loses-a-row.md). At each start it reads the last 250,000 messages again, to know them. An event that lies before all of those makes it read four times as far back, up to 3.5 million.

**Test:** `test_a_replayed_event_takes_no_row_back`, `test_a_replay_is_known_after_a_restart`, `Replays.*`. `test_a_replay_of_a_compacted_event_is_known` is expected to fail.

**Cost:** Up to 40 MB, or 350 MB after an old event, and parsing `source`. The first event of a restored database costs up to 4.5 million messages of reading. Each start of a mirror of Debezium's events is later by that reading.

**What failed:** Passing over every lower LSN would drop all changes after the database is restored or replaced. With the time of the commit beside it, a clock that steps back would do the same. Either loses a change for good, where a replay only passes through earlier states.

On paper, to follow the first copies with a second consumer needs no memory. But after a restart it cannot know which repeats an earlier follower has applied, and would pass over the event that mends them.

**What is left:** It knows only recent events that have an `lsn`, and after a start only those that compaction has left.
