# On PostgreSQL 18, a follower made the source's own updates fail

**Status:** Fixed.

**Found by:** the follow tester.

**How it showed:** A table with the full identity and a stored generated column gave `cannot update table`.

**Cause:** That version demands that such a column is published.

**Fix:** The publication has `publish_generated_columns = stored` there.

**Test:** `test_a_table_with_a_generated_column_can_still_be_updated` in `tests/follow/test_postgres_server.py`.

**Cost:** None. CI has only version 15, on which the test cannot fail.
