# A move between two draining nodes is taken back for ever

**Status:** Fixed.

**Found by:** the wide churn, just after moves were first taken back. No release had it.

**How it showed:** A group moved to and fro between two draining nodes, and no other move or repair began.

**Cause:** The leader's report of its voters is a sweep old, so the move had ended by the time that it was taken back. The way back then led to a draining node too, and was taken back in turn.

**Fix:** A move to a draining node that runs and has room is taken back only if the voter that would stay is not leaving too.

**Test:** `TakeBack.LetsAMoveBetweenTwoDrainingNodesEnd` and `WideChurn`.

**Cost:** Such a replica is copied twice.
