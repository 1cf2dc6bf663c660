# A migration just after the slot's snapshot gave an empty copy

**Status:** Fixed.

**Found by:** the export tester.

**How it showed:** The table had 1 row of 10,001.

**Cause:** A rewritten table looks empty to an earlier snapshot.

**Fix:** The copy locks the table, compares its files with those that the snapshot sees, and begins again if they differ.

**Test:** `test_a_rewrite_just_after_the_snapshot_does_not_empty_the_copy` in `tests/follow/test_postgres_gaps.py`.

**Cost:** None.
