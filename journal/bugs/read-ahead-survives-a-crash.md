# A table keeps values that a crash of PostgreSQL has undone

**Status:** Fixed.

**Found by:** the connectors' tester.

**How it showed:** With `synchronous_commit=off`, rows with a long text differed from the source after 7 of 8 crashes.

**Cause:** The source's present row shows commits that are not flushed, and the follower stored it at once.

**Fix:** A batch with such a row waits until the log is flushed up to the reading. If it is not, the follower commits an empty transaction,
since an idle server would take 15 s.

**Test:** `test_a_row_that_is_read_ahead_keeps_nothing_that_a_crash_undoes` in `tests/follow/test_postgres_long_texts.py`.

**Cost:** A query for each such batch, and at most one transaction id and three times `wal_writer_delay`.
