# The churn test judged a cluster in the middle of a drain

**Status:** Fixed

**Found by:** the `known` tester, at b4b186c.

**How it showed:** `Churn.AlwaysSettlesWithEveryAcknowledgedWrite` failed on 36 of 3,000 fresh seeds. Any change of the schedule draws its 30 seeds anew, so about a third of the changes to consensus would have tripped it.

**Cause:** A drain has several stages, and no group moves between two of them. `TestBed::settle` took that pause for the end.

**Fix:** A cluster has not settled while a node drains. The SDK fix tester checked the change, and found it stricter than before.

**Test:** The same test. Seeds 1,000 to 1,999 passed.

**Cost:** None.
