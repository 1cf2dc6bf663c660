# A wrong join beside a list of the first rows was published

**Status:** Fixed.

**Found by:** the tester of the trial's fixes, at 96f660c. 2428a64 caused it, and no release has it.

**How it showed:** A stage counted pairs by shop, and also listed the ten largest rows. It answered 84 where 480 is right.

**Cause:** The test for a tie took every join to find a match within one row of each table, and so excused the count as the list's tie.

**Fix:** [That change](../join-trial.md#an-attempt-to-tell-ties-from-joins) was undone.

**Test:** `test_a_wrong_count_of_pairs_is_refused` in `tests/joins/test_stages_that_cut_lists.py`.

**Cost:** The bugs that it had fixed are open again.
