# The join trial refuses the first k rows of several tables for many k

**Status:** Fixed

**Found by:** the tester of the join trial, at e23e0e2. 0.4.0 did it for fewer and other values of `k`.

**How it showed:** "The `k` smallest amounts of two or three tables" and "the latest `k` of three tables" join nothing, and get `500 wrong_join`, also as modules that 0.4.0 built.

**Cause:** Made-up rows tie at the `k`-th place. The trial counts on one deal breaking that tie alike together and apart. None does if the sort is not stable, if the reducer breaks ties by another column, or if three tables are read in an order that no rotation gives.

**Fix:** None is in the code.

**What failed:** [A second search](../join-trial.md#an-attempt-to-tell-ties-from-joins) was built, and undone.

**Since 0.7.0:** `partition` takes one `Rows` or `Groups`, and there is no trial. Tables meet in [a `key`](../shapes.md), whose answer cannot depend on where rows lie, or each has a `row`.

**Test:** `test_the_first_rows_of_several_tables_are_answered` in `tests/joins/test_ties_and_joins.py`.

**Cost:** None.
