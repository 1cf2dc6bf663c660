# CASE did not guard a division within a subquery

**Status:** Fixed

**Found by:** the author of the rule for divisions by zero.

**How it showed:** `case when qty <> 0 then (select sum(n / qty) …) end` was refused if any `qty` was zero. PostgreSQL answers it, and so did 0.9.0.
Of 136 guarded statements that were put to PostgreSQL 15, the same held for `OR`, `COALESCE` and `FILTER`, for a guard within `EXISTS`, for the key of a join, and for `case when $1 <> 0 then sum(x / $1) end`.

**Cause:** A subquery runs once for all outer rows, and its conditions and aggregates fail at once. So do the keys of a join.

**Fix:** The binder knows the expressions round a subquery. If that divides, the condition under which its value is used joins its `WHERE`.
A key of a join that may fail is null in the rows that fail their own side's conditions. A subquery that names no outer column gets its guard once it has overflown, on the hosts or on the coordinator.

**Test:** `tests/query/statements/guarded_subqueries.test`, `test_case_guards_a_division_in_a_subquery` and `test_a_subquery_of_constants_that_no_row_needs_may_divide_by_zero`.

**Cost:** Such a subquery is bound once more, and may need a domain where a plain join did. Not measured.

**What failed:** A guard on every subquery that divides would have given the common `(select sum(x) / o.qty …)` a domain, though its division comes after the join and was right.
