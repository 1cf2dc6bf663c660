# The functions in pg_type have no numbers

**Status:** Open

**Found by:** the tester of public bug reports.

**How it showed:** Arrow's driver cannot connect, as `typsend <> 0` is refused.

**Cause:** The columns of type `regproc` are strings.

**Fix:** Not tried. They would be names with numbers, as `regclass` is, and `pg_proc` would list them.

**Test:** `tests/postgres/test_session_statements.py`, an expected failure.

**Cost:** None.
