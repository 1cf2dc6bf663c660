# The join trial refuses the first rows of a table that is read twice, if the sort is not stable

**Status:** Fixed

**Found by:** the author of the trial's last change, in a corpus of right stages. 0.5.0 has it too.

**How it showed:** 57 of 1,656 right calls got `wrong_join`. Each was of a stage that reads one table twice, and keeps the first k rows by `std::sort`. None with `std::stable_sort` did.

**Cause:** Made-up rows tie. Such a sort keeps other rows of a tie when they lie apart, in either order of the rows, and the trial takes that for a join.

**Fix:** None was tried. With one table there are no other table's rows by which to [tell a tie from a join](../join-trial.md).

**Since 0.7.0:** `partition` takes one `Rows` or `Groups`, and there is no trial. Tables meet in [a `key`](../shapes.md), whose answer cannot depend on where rows lie, or each has a `row`.

**Test:** `test_the_first_rows_of_a_table_that_is_read_twice_are_answered` in `tests/joins/test_ties_and_joins.py`.

**Cost:** None.
