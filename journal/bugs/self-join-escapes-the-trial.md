# A table's join with itself, and one under a string argument, escaped the trial

**Status:** Fixed in part

**Found by:** the SDK fix tester

**How it showed:** Both gave 10 where 100 rows match, as in 0.3.0.

**Cause:** The made-up rows had only the module's own strings, and the trial needs two tables.

**Fix:** The rows also hold the texts within the stage's arguments. A join of a table with itself is left. The trial must let through any answer that changes when one table is split, since a function may mean that, or rely on related rows sharing a partition key. A wrong join with itself shows in just that way.

**Test:** `test_a_wrong_join_of_the_rows_that_an_argument_names_is_refused`. `test_a_wrong_join_of_a_table_with_itself_is_refused` is expected to fail.

**Cost:** Up to 16 more strings in a trial.
