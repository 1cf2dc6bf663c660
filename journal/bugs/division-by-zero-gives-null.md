# One zero divisor made a total null

**Status:** Fixed

**Found by:** the review of known issues, at 13bb2623.

**How it showed:** `sum(amount / qty)` was `null` with status 200, and the row passed `> 1000`.

**Cause:** It was an infinity, as in DuckDB, and JSON printed that as `null`.

**Fix:** `/` and `%` by zero are an overflow, which ends the call where the value is used. The guard is made of operations that level 3 has. JSON refuses any other infinity. So a rounded quotient is always a decimal.

**Test:** `tests/query/statements/division_by_zero.test`.

**Cost:** Statements that divided by zero must say `nullif(y, 0)`. Those with a divisor that is not constant make their stored sums anew.

**What failed:** At first the guard also refused what had been right: a constant `1 / 0` in a branch that is not taken, and a row that a join drops. Constants now fail only when they are used, and a join that meets an overflow is planned again with its divisions last.
