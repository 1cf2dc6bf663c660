# The best cards of two tables through a `Top` got `wrong_join`

**Status:** Fixed.

**Found by:** the tester of the trial's fixes, at 96f660c. 2428a64 caused it, and no release has it.

**How it showed:** For up to 11 of 15 values of `k`.

**Cause:** Copies of the rows cannot hide a tie in a sum, so one deal's tie counted as a join.

**Fix:** [That change](../join-trial.md#an-attempt-to-tell-ties-from-joins) was undone.

**Test:** `test_the_best_cards_through_a_top_are_answered` in `tests/joins/test_stages_that_cut_lists.py`.

**Cost:** The bugs that it had fixed are open again.
