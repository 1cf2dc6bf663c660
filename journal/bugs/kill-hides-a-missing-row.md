# A kill hides a flattened row that was lost

**Status:** Open.

**Found by:** the reviewer of the second fixes.

**How it showed:** A tombstone of one key came before another key with a placeholder. The follower was killed within a second, and the next
was current without the row. At level 1 a clean stop hides it too.

**Cause:** By the code, an unmatched patch reaches the note only with the next save, and a repeated batch does not report it again.

**Fix:** None yet. To save at once would only narrow it.

**Test:** `test_a_kill_hides_no_missing_row` in `tests/follow/test_open_kafka_bugs.py`, expected to fail.
