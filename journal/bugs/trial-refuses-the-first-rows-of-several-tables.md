# The join trial refuses the first k rows of several tables for many k

**Status:** Fixed

**Found by:** the tester of the join trial, at e23e0e2. 0.4.0 did it for fewer and other values of `k`.

**How it showed:** "The `k` smallest amounts of two or three tables" and "the latest `k` of three tables" join nothing, and got `500 wrong_join`, also as modules that 0.4.0 built.

**Cause:** Made-up rows tie at the `k`-th place. The trial counted on one deal breaking that tie alike together and apart. None does if the sort is not stable, if the reducer breaks ties by another column, or if three tables are read in an order that no rotation gives.

**Fix:** The trial [tests whether the difference comes from a list that is cut](../join-trial.md#ties-and-joins).

**Test:** `test_the_first_rows_of_several_tables_are_answered` in `tests/test_ties_and_joins.py`.

**Cost:** Such a call takes longer. A function that needs over 200 ms for some hundred tiny partitions is judged as before. The test needs two tables, so a stage that reads one table twice and cuts a list with a sort that is not stable is still refused for some `k`, as in 0.5.0.
