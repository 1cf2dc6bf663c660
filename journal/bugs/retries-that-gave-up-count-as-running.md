# Retries that had timed out counted against `running_calls`

**Status:** Fixed

**Found by:** the `record` tester, at c1e4fcb, as a lead from the code

**How it showed:** `coordinator_running_calls` grew by one for each retry of a long call, until that call ended.

**Cause:** A joined retry was answered at its deadline, but stayed in the list and the count.

**Fix:** It leaves both then.

**Test:** `test_retries_that_timed_out_are_not_counted`

**Cost:** None.
