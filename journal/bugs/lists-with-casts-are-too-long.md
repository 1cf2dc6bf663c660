# Lists as drivers write them were too long

**Status:** Fixed

**Found by:** the tester of clients.

**How it showed:** SQLAlchemy's `in_` took 515 integers, and psycopg 2's `= ANY` 1,157.

**Cause:** Only bare constants after `IN` were lifted as one list.

**Fix:** So are items with equal casts, and those of `ANY(ARRAY[…])`.

**Test:** `tests/postgres/test_session_statements.py`.

**Cost:** None.
