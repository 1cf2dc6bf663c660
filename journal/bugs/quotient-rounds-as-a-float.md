# A quotient of decimals was rounded as a float

**Status:** Fixed

**Found by:** a tester of SQL, at 305858cc.

**How it showed:** `round(amount / 2, 2)` of 1.15 gave 0.57. A fee of `amount * 2.9 / 100` was off by a cent in 19,137 of 20 million rows.

**Cause:** `/` gave a float, as in DuckDB, so the comparison with DuckDB agreed.

**Fix:** From level 3, a quotient [keeps its exact value](../exact-quotients.md), by which it is rounded, cast and compared.

**Test:** `tests/query/statements/quotients.test`, `test_quotients_go_by_their_exact_values`, and `Query.QuotientsAreExactOnlyOnceNoOldHostIsLeftAndThenHaveOtherSlices`.

**Cost:** Such queries make their slices anew after the finish, and take longer for each row.
