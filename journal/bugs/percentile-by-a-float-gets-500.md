# A percentile got 500 beside a key that is a float

**Status:** Fixed

**Found by:** the SQL tester, at 13bb2623.

**How it showed:** `percentile_disc` with `GROUP BY floor(risk)` broke an assertion.

**Cause:** The search hashed the keys as they were written, where the rows had them without the sign of a zero.

**Fix:** It hashes the columns that the rows have.

**Test:** `tests/query/statements/keys_of_groups.test`.

**Cost:** None.
