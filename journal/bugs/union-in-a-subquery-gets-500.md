# A UNION that names outer columns got 500 over a large table

**Status:** Fixed

**Found by:** the SQL tester, at 13bb2623.

**How it showed:** A `LATERAL` union of a large and a small table broke an assertion.

**Cause:** The first branch's join on hosts took over the outer columns, and gave them back only after all branches.

**Fix:** `plan_block` restores the owners of all columns after each block.

**Test:** `test_subqueries_of_a_table_whose_rows_pass_the_cap`.

**Cost:** None.
