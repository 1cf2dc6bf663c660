# The join trial refuses the latest ten rows of two tables

**Status:** Fixed

**Found by:** the second tester of the SDK fixes, at 2bfea36. From reading, the mirrored rows of 794e7fc caused it: d0bcc98 and 0.4.0 answer these calls exactly.

**How it showed:** A stage puts payments and refunds in one vector, sorts it stably by time, and keeps `k`. The reducer does the same with the `List`. It joins nothing, and no two stored rows have one time. It gets `500 wrong_join` for 29 of the values of `k` from 1 to 50: 9 to 15, and 29 to 50. d0bcc98 and 0.4.0 refuse none.
A module that 0.4.0 built is refused too, so the upgrade takes such a route down, with advice that does not apply. sdk.md promises `wrong_join` for joins, and join-trial.md lets a stage through that "breaks ties by order". (With real ties, its choice among them would depend on the partitions, as in tie-between-unlike-inputs-is-refused.md.)
The `k` earliest rows, and the `k` smallest amounts, are refused for some `k` too. 0.4.0 did that for other `k`, and d0bcc98 for none of six.

**Cause:** A tie shows in one deal only, so the mirrored rows are tried. They keep only the lowest and the highest key of each constant in their tables, which serves `k` = 1. A longer list reaches the mirrored rows, whose keys lie against the order of the loops in every deal.

**Fix:** The mirrored rows were taken out again. They refused a common right stage, also of deployed services, in order to catch a rare wrong one.

**Test:** `tests/joins/test_latest_of_two_tables.py`

**Cost:** [A join by a code that compares its keys](trial-misses-joins-that-compare-keys.md) is missed again.
