# A right join by `card * 24 + hour` got `wrong_join`

**Status:** Fixed.

**Found by:** the tester of the trial's fixes, at 96f660c. 2428a64 caused it, and no release has it.

**How it showed:** 0.5.0 answered it.

**Cause:** Made-up hours pass 23, so packed keys collided in one deal, which was now enough.

**Fix:** [That change](../join-trial.md#an-attempt-to-tell-ties-from-joins) was undone.

**Test:** `test_a_join_by_card_and_hour_is_answered` in `tests/joins/test_stages_that_cut_lists.py`.

**Cost:** The bugs that it had fixed are open again.
