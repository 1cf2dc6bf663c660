# The total of a ROLLUP lost its label

**Status:** Fixed

**Found by:** the SQL tester, at 13bb2623.

**How it showed:** `coalesce(merchant, 'Total')` was null in the total if the column is never null.

**Cause:** Expressions were matched with keys as terms of a row, in which that one is just `merchant`. Two keys that are one term in a row were merged too.

**Fix:** Keys of grouping sets are matched by their spelling, with names resolved, as in PostgreSQL.

**Test:** `tests/query/statements/keys_of_groups.test`.

**Cost:** At first [another spelling was missed](rollup-misses-another-spelling.md).
