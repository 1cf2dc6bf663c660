# A file passes for a grown one if the stored row at which it parts from another was updated or deleted

**Status:** Open

**Found by:** the author of [the check of sources](../sources-of-rows.md)

**How it showed:** After an update of one file's third row, another file with the same first two rows adds only its third.

**Cause:** Only a row's own values link its digest to that of the row before.

**Fix:** None. Refusing whenever some row at that number has no known predecessor would refuse grown files in any table with keyed bodies,
updates or expiry. A fix needs a stored record of each source.

**Test:** `tests/test_sources.py`, `test_a_fork_is_seen_after_its_row_was_updated`, expected to fail

**Cost:** None.
