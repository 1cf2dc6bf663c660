# A sorted DISTINCT was refused in a UNION

**Status:** Fixed

**Found by:** the random comparison with PostgreSQL, while it was written.

**How it showed:** It got 400, that `ORDER BY` can use only what is selected.

**Cause:** The check came after the union had converted the columns.

**Fix:** The check comes when the `SELECT` is read, and what it sorts by goes through `DISTINCT` with it.

**Test:** `tests/query/statements/keys_of_groups.test`.

**Cost:** None.
