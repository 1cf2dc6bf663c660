# A moved row vanishes when a later update of it is rejected

**Status:** Ended in 0.9.0 by [another promise](../postgres-copies.md): only whole rows are stored, and a reject removes its row, so the table equals a new copy. See `test_a_moved_row_outlasts_rejects_before_and_after` in `tests/follow/test_postgres_long_texts.py`.

**Found by:** the reviewer of the PostgreSQL fixes.

**How it showed:** In a backlog, a row with a long text moved and later got a bad value. With `--rejects` it was under neither key.

**Cause:** The follower left the old key, and read the text from the source's present row, which it then rejected.

**Fix:** If the source's row is bad or gone, the row moves with the log's values and its stored long texts. That reads nothing ahead, so the
next move can do the same. The stored row is used only [while it is surely right](moved-row-takes-a-wrong-text.md), for which the proof has
Bloom filters of the keys that were rejected or read ahead. The text of such a row may be in neither table nor in the rest of the log. It is
then missing until its next good update, and listed among the rejects. So it is if the follower may not read the table here, or is killed
within that batch.

**Test:** `test_a_moved_row_outlasts_*` and `test_a_stale_text_is_known_after_a_restart` in `tests/follow/test_postgres_long_texts.py`. The
case `own_reject` is expected to fail.

**Cost:** With `--rejects`, a flush and a scan of one partition for each such move. A backlog that moved 3,000 long rows twice
took 43 s, against 2.3 s before. The filters take up to 1 KiB of the note.

**What failed:** A stop for `--copy-again` at such a move. The new copy rejects the same row, so it was still absent, and the table had been
unreadable meanwhile. Only mending the row in the source brings it back, and that works without a stop.
