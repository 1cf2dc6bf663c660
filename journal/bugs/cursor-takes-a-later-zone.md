# A cursor took a later zone

**Status:** Fixed

**Found by:** the tester of clients.

**How it showed:** A cursor that was declared under `SET LOCAL timezone` gave the days of UTC.

**Cause:** Settings were read when the query ran.

**Fix:** A portal keeps the settings of its `Bind` or `DECLARE`, and from level 4 a cursor keeps its `now()`. Its rows are still those of its first `FETCH`, as the manual says.

**Test:** `tests/postgres/test_pg_statements.py`.

**Cost:** Two fields of level 4.
