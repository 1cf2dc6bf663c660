# CASE does not guard a division within a subquery

**Status:** Open

**Found by:** the fixer of divisions by zero.

**How it showed:** `case when qty <> 0 then (select sum(n / qty) …) end` is refused if any `qty` is zero. PostgreSQL answers it, and so did 0.9.0.

**Cause:** A subquery runs once for all outer rows, and its conditions and aggregates fail at once.

**Fix:** None yet. `nullif(qty, 0)` within the subquery works.

**Test:** `test_case_guards_a_division_in_a_subquery`, an expected failure.

**Cost:** None.
