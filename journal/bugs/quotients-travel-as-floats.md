# A quotient became a float in a subquery or a key

**Status:** Fixed

**Found by:** the review of known issues, at 13bb2623.

**How it showed:** `round((select avg(amount) from t) * 100)` gave 57 for 58, and `count(distinct id / 10)` 2 for 20.

**Cause:** A column had only a quotient's float.

**Fix:** From level 4 it [travels as a text](../travelling-quotients.md) that keeps its value and its order.

**Test:** `tests/query/statements/travelling_quotients.test` and `test_quotients_are_grouped_sorted_and_compared_exactly_after_they_have_travelled`.

**Cost:** See that entry.
