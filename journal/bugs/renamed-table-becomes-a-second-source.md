# A renamed table became a second source, and deleted rows stayed

**Status:** Fixed.

**Found by:** the follow tester.

**How it showed:** With the advised `--from`, the table had 100 rows for 60, and the old slot stayed.

**Cause:** A source was known by its name.

**Fix:** `name_source` finds it by its server and its table's id.

**Test:** `test_a_renamed_table_stays_the_same_source` in `tests/follow/test_postgres_gaps.py`.

**Cost:** A second `--source` for the same table is refused.
