# A subquery within a subquery ended its coordinator

**Status:** Fixed

**Found by:** the SQL tester, at 13bb2623.

**How it showed:** Over 800,000 rows, one such statement ended two of three nodes with a segmentation fault.

**Cause:** The groups met a cap, so the outer subquery was sent to the hosts. Planning the inner one then asked for the rows below that join. Their leaf was a relation without columns, which was never meant to run.

**Fix:** That leaf is a node of its own, `HostRows`, which the coordinator refuses with `budget`. A node that computes also checks that it has its columns.

**Test:** `test_subqueries_of_a_table_whose_rows_pass_the_cap`.

**Cost:** The statement is refused, and not answered.
