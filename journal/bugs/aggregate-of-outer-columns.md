# An aggregate of outer columns ran in the subquery

**Status:** Fixed

**Found by:** the SQL tester, at 13bb2623.

**How it showed:** `select (select sum(p.amount)) from payments p` gave six rows.

**Cause:** Each aggregate went to the `SELECT` in which it was written.

**Fix:** One that names only outer columns is refused as unsupported, and told to stand outside.

**Test:** `tests/query/statements/names_and_order.test`.

**Cost:** None.
