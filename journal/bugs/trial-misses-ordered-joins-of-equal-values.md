# A wrong join by equal values that compares its keys is published

**Status:** Fixed

**Found by:** the tester of the join trial, at e23e0e2. 0.5.0 caused it: 0.4.0 refuses most of these calls.

**How it showed:** A stage counts the pairs of a payment and a refund with equal amounts and `a.card < b.card`, under a further condition or with a third table. It answers `200` with too few.

**Cause:** To let ties through, 0.5.0 puts the keys of one table's rows of constants below those of the next, and asks for a difference in every deal. Such a join finds no pair in one of the deals.

**Fix:** None is in the code.

**What failed:** [A second search](../join-trial.md#an-attempt-to-tell-ties-from-joins) was built, and undone.

**Since 0.7.0:** `partition` takes one `Rows` or `Groups`, and there is no trial. Tables meet in [a `key`](../shapes.md), whose answer cannot depend on where rows lie, or each has a `row`.

**Test:** Three cases of `test_a_wrong_join_of_rows_that_tie_is_refused`, and `test_a_wrong_join_that_only_drops_rows_is_refused`, in `tests/joins/test_ties_and_joins.py`.

**Cost:** None.
