# After a restore to a time within the first copy, deleted rows stayed

**Status:** Fixed.

**Found by:** the follow tester.

**How it showed:** The table had 1,000,000 rows for 999,000.

**Cause:** The slot's start was saved only at the copy's end.

**Fix:** It is saved before the first row, and compared at every start.

**Test:** `test_a_backup_from_within_the_copy_needs_the_log_since` in `tests/follow/test_postgres_gaps.py`.

**Cost:** None.
