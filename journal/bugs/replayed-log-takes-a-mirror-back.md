# A restarted connector took a mirror through earlier states

**Status:** Fixed in 0.10.0.

**Found by:** the reviewer of the project's admitted faults.

**How it showed:** A settled payment was pending again.

**Cause:** Offsets alone ordered the changes.

**Fix:** The follower passes over an event that it has seen, if its row has had a greater `source.lsn` since.

**Test:** `test_a_replayed_event_takes_no_row_back`, `Replays.*`.

**Cost:** Up to 30 MB, and parsing `source`.

**What failed:** Passing over every lower LSN would drop all changes after the database is restored or replaced.

**What is left:** It knows only recent events since its own start, and only those with an `lsn`.
