# A prepared statement mislabelled columns

**Status:** Fixed

**Found by:** the tester of clients.

**How it showed:** After one column was dropped and another added, a prepared `select *` gave `amount` under the name `fee`.

**Cause:** Only the number of columns, and whether the values fitted, were compared with what the client had been told.

**Fix:** Names, types and sizes of numerics are compared, and a difference gets `0A000`. A narrower integer is still sent as the type that was told.

**Test:** `tests/postgres/test_pg_statements.py`.

**Cost:** None.
