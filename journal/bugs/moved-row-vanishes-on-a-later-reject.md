# A moved row vanishes when a later update of it is rejected

**Status:** Open after any earlier reject, under a retention, and once another row has been read ahead. Fixed otherwise.

**Found by:** the reviewer of the PostgreSQL fixes.

**How it showed:** In a backlog, a row with a long text moved and later got a bad value. With `--rejects` it was under neither key.

**Cause:** The follower left the old key, and read the text from the source's present row, which it then rejected.

**Fix:** If the source's row is bad or gone, the row moves with the log's values and its stored long texts. That reads nothing ahead, so the
next move can do the same. The stored row is used only [while it is surely right](moved-row-takes-a-wrong-text.md). To know that after a
reject would take a list of all rejected keys, which a note cannot hold. The row is then missing until its next good update, and listed
among the rejects. So it is if the follower may not read the table here, or is killed within that batch.

**Test:** `test_a_moved_row_outlasts_a_later_rejected_update` in `tests/follow/test_postgres_long_texts.py`.
`test_a_moved_row_outlasts_rejects_before_and_after` is expected to fail.

**Cost:** With `--rejects`, a flush and a scan of one partition for each such move. A backlog that moved 3,000 long rows twice
took 43 s, against 2.3 s before.
