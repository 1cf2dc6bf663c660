# A table's join with itself, and one under a string argument, escaped the trial

**Status:** Fixed

**Found by:** the SDK fix tester

**How it showed:** Both gave 10 where 100 rows match, as in 0.3.0.

**Cause:** The made-up rows had only the module's own strings, and the trial needs two tables.

**Fix:** The rows also hold the texts within the stage's arguments. A table that two inputs read is tried whole and in halves. An answer that also changes when only one input gets the rows is meant to depend on the partitions, and is let through.
A reducer's plan [may rightly depend on them](two-passes-are-taken-for-a-self-join.md). So if the two plans differ, up to three later rounds are run on the made-up rows that their filters and keys select, and the answers are compared.

**Since 0.7.0:** `partition` takes one `Rows` or `Groups`, and there is no trial. Tables meet in [a `key`](../shapes.md), whose answer cannot depend on where rows lie, or each has a `row`.

**Test:** `test_a_wrong_join_of_the_rows_that_an_argument_names_is_refused`, `test_a_wrong_join_of_a_table_with_itself_is_refused`, and the cases `one_table_*` in `tests/joins/test_joins_of_rare_values.py`; `test_a_wrong_join_of_one_table_before_a_further_round_is_refused` and the right stages beside it in `tests/joins/test_two_passes.py`, with `test_a_wrong_join_of_one_table_by_a_code_before_a_further_round_is_refused`.

**Cost:** A stage that joins a table with itself by an id alone, because related rows share a partition key, must add that key when it is built again. Modules of earlier SDKs are not tried so. A right stage that chooses candidates in two passes pays for its later rounds on made-up rows at each call, which was not measured.

**What is left:** Later rounds are followed only on the first set of rows, since a right choice of candidates, as by their share of a partition's total, may rest on there being no negative amounts. Nor are they followed if they read another table, or add a condition on a column that the first plan filters by: made-up rows only stand for rows that pass the first plan, and are not made to pass it. [No finite trial finds every join](joins-through-standard-containers.md).
