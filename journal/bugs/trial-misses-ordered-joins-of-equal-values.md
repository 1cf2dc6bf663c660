# A wrong join by equal values that compares its keys is published

**Status:** Fixed in part

**Found by:** the tester of the join trial, at e23e0e2. 0.5.0 caused it: 0.4.0 refuses these calls.

**How it showed:** A stage counts the pairs of a payment and a refund with equal amounts, or equal times, and `a.card < b.card`. It answered `200` with too few. So did such joins of three tables.

**Cause:** To let ties through, 0.5.0 put the keys of one table's rows of constants below those of the next, and asked for a difference in every deal. Such a join finds no pair in one of the deals.

**Fix:** A second search tries all orders of up to three tables, and a difference in one is enough once [a tie is ruled out](../join-trial.md#ties-and-joins).

**What failed:** Ruling out ties by copies of the rows alone refused the latest `k` rows for `k` above the 32 copies.

**Test:** `test_a_wrong_join_of_rows_that_tie_is_refused` in `tests/test_ties_and_joins.py`. `test_a_wrong_join_that_only_drops_rows_is_refused` is expected to fail.

**Cost:** [More runs at each call](../join-trial.md#ties-and-joins).

**What is left:** A join whose only effect is that a row drops out of a set of keys, or out of a short list, looks like a tie. 0.4.0 refused some of these, along with right stages. No release refuses the case `within_a_list`.
The second search also leaves out a stage that cuts a list to fewer rows than it has tables, and ends when the trial has used two shares of CPU.
