# A call that runs for longer than `result_retention` is never answered

**Status:** Fixed

**Found by:** the `record` tester, at c1e4fcb.

**How it showed:** With `result_retention=2s`, a call of 4 s beside quick ones got `503` at every try.

**Cause:** Results expire in the order in which their calls started, and nothing can be published below that mark. Later calls carried the mark past the running one.

**Fix:** `AgeResults` names the leader's oldest running call, and no rung of the ladder covers it.

**Test:** `test_a_call_may_run_for_longer_than_results_are_kept`.

**Cost:** Results may be kept longer, by up to `longest_deadline`. `AgeResults` has one more field, within results format 4. Each call is noted in a set, which was not measured.

**What failed:** On paper, refusing a retention below `longest_deadline`. A short retention is the documented way to empty a full disk.
