# The lag was near zero while PostgreSQL worked through a backlog

**Status:** Fixed.

**Found by:** the follow tester.

**How it showed:** It was 9 s for a missing row of 41 s.

**Cause:** A keepalive's time was taken for that of its position.

**Fix:** Each look at the catalog notes the time and the log's end. The table is current as of a look once it has passed that end.

**Test:** `test_the_lag_counts_a_backlog_of_other_tables` in `tests/follow/test_postgres_gaps.py`.

**Cost:** The lag reads up to half a second higher, and after a start it falls only when the backlog has gone.
