# `LIMIT` changed which of two nearly equal averages came first

**Status:** Fixed.

**Found by:** the SQL tester.

**How it showed:** Of 40 averages that print alike, the first row of the whole order was not the row of `limit 1`, so pages overlapped.

**Cause:** Hosts ranked by the exact fraction, and the coordinator sorted by the rounded float.

**Fix:** The coordinator sorts every quotient of exact numbers by the same `Score` as hosts do. That differs from DuckDB, is the more exact,
and is in the manual.

**Test:** `test_a_limit_does_not_change_the_order_of_quotients_that_round_alike`, which fails against 0.7.0.

**Cost:** 34 more bytes for each group, for each quotient in `ORDER BY`.
