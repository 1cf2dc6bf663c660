# A moved row takes a stale long text, or another row's

**Status:** Fixed.

**Found by:** the reviewer of the second fixes.

**How it showed:** With `--rejects`, a row moved in a backlog and later got a bad value. It was stored with a text that it did not have
then.

**Cause:** [The fix of a vanishing row](moved-row-vanishes-on-a-later-reject.md) trusted a stored row that may have missed a change or been
read ahead.

**Fix:** The stored row is taken only if it has surely not been rejected or read ahead.

**Test:** `test_a_moved_row_takes_no_wrong_text` in `tests/follow/test_postgres_long_texts.py`.

**Cost:** Any other such row is again missing until its next good update.
