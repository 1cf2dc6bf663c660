# A subquery could not name a key of `ROLLUP`

**Status:** Fixed

**Found by:** the random comparison with PostgreSQL.

**How it showed:** `select k, (select … where o.k <= a.k) from t a group by rollup (k)` was told that `k` must be in `GROUP BY`.

**Cause:** An outer name meant the column, and not the key that the sets had made of it.

**Fix:** Above the groups it means the key.

**Test:** `tests/query/statements/keys_of_groups.test`.

**Cost:** None.
