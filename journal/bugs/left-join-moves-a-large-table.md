# Ordinary statements with a large table after `LEFT JOIN` ended with `budget`

**Status:** Fixed. No release had it.

**Found by:** the tester of the new SQL.

**How it showed:** After `shops s LEFT JOIN sales t`, each of `WHERE t.id IS NULL`, `WHERE t.cents > 9` in a list of rows, and `sum(coalesce(t.cents, 0))` moved a group for each sale.

**Cause:** Hosts got no condition of `WHERE` on that side, and no term that has a value where the join finds no row.

**Fix:** The test of a column that is never null becomes that of the join's key. A condition that fails for nulls is also applied by the scan. Hosts add up a `coalesce` with a constant, and the coordinator takes the constant for a missing row.
The test for null is only found as a whole condition of `WHERE`, and not under `OR` or in an aggregate.

**Test:** `test_a_left_join_of_a_large_table_moves_no_rows_that_were_not_asked_for`.
