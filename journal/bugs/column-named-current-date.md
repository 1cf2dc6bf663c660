# A column named current_date gave today's date

**Status:** Fixed

**Found by:** the reader of public bug reports, at 13bb2623.

**How it showed:** A condition on it counted no rows.

**Cause:** Only `user` was looked up among the columns.

**Fix:** Over HTTP, each such word means a column if one is in scope. In a session it stays the function, as in PostgreSQL.

**Test:** `tests/query/statements/names_and_order.test`.

**Cost:** None.
