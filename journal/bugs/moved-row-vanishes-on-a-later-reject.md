# A moved row vanishes when a later update of it is rejected

**Status:** Open after any earlier reject, under a retention, and for a row that moves twice. Fixed otherwise.

**Found by:** the reviewer of the PostgreSQL fixes.

**How it showed:** In a backlog, a row with a long text moved and later got a bad value. With `--rejects` it was under neither key.

**Cause:** The follower left the old key, and read the text from the source's present row, which it then rejected.

**Fix:** The row then moves with the log's values and its stored long texts. It is still missing until its next good update, and listed
among the rejects, if it has changed under an earlier key in the same backlog, or the follower may not read the table here or is killed
within that batch. To carry a row through every move would cost a scan for each. The stored row is used only
[while it is surely right](moved-row-takes-a-wrong-text.md).

**Test:** `test_a_moved_row_outlasts_a_later_rejected_update` in `tests/follow/test_postgres_long_texts.py`. Its cases of two moves are
expected to fail.

**Cost:** A flush and a scan of one partition for each such move.
