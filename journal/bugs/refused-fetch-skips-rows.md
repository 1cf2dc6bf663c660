# A refused FETCH skipped its rows

**Status:** Fixed

**Found by:** the tester of clients.

**How it showed:** After `53200`, a cursor ended cleanly with 100,000 of 400,000 rows.

**Cause:** The rows were taken from the cursor before there was room for their copy.

**Fix:** `Rows::split` takes the room first, and the last rows need none.

**Test:** `tests/postgres/test_pg_statements.py`.

**Cost:** None.
