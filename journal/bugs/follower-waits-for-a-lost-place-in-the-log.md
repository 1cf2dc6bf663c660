# A follower waits without end for a place that PostgreSQL's log has lost

**Status:** Fixed.

**Found by:** the seeded test of following PostgreSQL, on a busy machine.

**How it showed:** A follower was killed just after it had read a commit, and the server was restored to before that commit. The next
follower neither stopped nor became current, for as long as the server stayed idle. With random pauses between the test's statements, 5 of
39 runs showed it.

**Cause:** The witness is saved before its rows, so it can be ahead of the table's position. Only the position was compared with the end of
the log, and the stream then waited for the log to reach the witness. Likewise the place by which a `TRUNCATE` must have come was saved from
the unflushed end of the log, which a crash takes away.

**Fix:** A log that ends before the witness, or before the moment of the copy, has gone back. Each look lowers the place of a truncation to
the log's present end.

**Test:** `test_an_idle_server_that_has_lost_a_half_stored_commit_is_refused` and
`test_a_crash_that_shortens_the_log_holds_up_no_truncation` in `tests/follow/test_postgres_gaps.py`. The moment of the copy has no test.

**Cost:** None.
