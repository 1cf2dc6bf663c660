# A difference of two sums in one `double` got `wrong_join`

**Status:** Fixed.

**Found by:** the tester of the trial's fixes, at 96f660c. 2428a64 caused it, and no release has it.

**How it showed:** For one of 480 calls.

**Cause:** By reading: the made-up sums cancelled out, and the second search did not excuse their rounding.

**Fix:** [That change](../join-trial.md#an-attempt-to-tell-ties-from-joins) was undone.

**Test:** `test_a_difference_of_doubles_is_answered` in `tests/joins/test_stages_that_cut_lists.py`.

**Cost:** The bugs that it had fixed are open again.
