# A call that fits its cap on keys got a final `422` as a node took its partitions back

**Status:** Fixed

**Found by:** the call fix tester, in the fix of final refusals while a node is away.

**How it showed:** Calls that were under way when leaders moved back got `422 budget keys`, in 4 of 6 runs.

**Cause:** Whether stand-ins had led was asked when the error arrived, and by then they no longer did.

**Fix:** It is noted when each order is made.

**Test:** `test_a_top_that_fits_three_hosts_is_not_refused_as_the_third_returns`. It rests on a race, so it does not fail every time without the fix.

**Cost:** One look at the placement for each partition of a call, which was not timed.
