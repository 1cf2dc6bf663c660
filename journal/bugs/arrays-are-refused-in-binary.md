# Arrays of floats, decimals and times were refused in binary

**Status:** Fixed

**Found by:** the tester of clients.

**How it showed:** asyncpg always got `0A000`, and JDBC from its sixth run.

**Cause:** Elements had a writer of their own, for three types.

**Fix:** They are written as columns are.

**Test:** `tests/postgres/test_session_statements.py`.

**Cost:** None.
