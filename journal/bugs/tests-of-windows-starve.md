# Tests of calls with many windows get `504` beside other tests

**Status:** Fixed in the tests.

**Found by:** the full test run, and a reviewer of the known faults.

**How it showed:** `test_a_lone_call_with_many_windows_does_not_wait_for_itself` passed its deadline of 25 s at a load of 250, and in one run of five beside six busy nodes.

**Cause:** Expensive work runs at a low priority, so it gets a tenth of a core beside any busy program. The manual says to give a node its own cores, and the tests did not.

**Fix:** Four tests are marked `serial`, and so get cores of their own. Their deadlines, data and assertions are the same.

**Test:** Those tests.

**Cost:** They no longer run side by side.

**What failed:** Not tried: a session for each local node, in which the kernel would weigh its priorities only against each other.
