# `coalesce` of a key was null in a total

**Status:** Fixed

**Found by:** the random comparison with PostgreSQL.

**How it showed:** With `group by cube (case when … then 1 else 2 end)`, `coalesce` of that `CASE` was null in the total.

**Cause:** An expression that is spelled like no key is matched by its meaning. The `CASE` is never null for a row, so the `coalesce` had its meaning.

**Fix:** No expression is matched by its meaning if a part of it is such a key.

**Test:** `tests/query/statements/keys_of_groups.test`.

**Cost:** None.
