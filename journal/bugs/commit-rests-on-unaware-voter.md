# A commit can rest on a new voter that still takes itself for a learner

**Status:** Fixed.

**Found by:** the explorer, once in about five million schedules, in the first form of [the new design](../doubt-and-swaps.md). No release had it.

**How it showed:** A and B vote, and A promotes E. E gets the entries before its promotion, but not the promotion, and A commits them with E. A returns on an old disk, lowers its floor to B's log, and B is elected without them.

**Cause:** A review of the floor passes over learners, since they never stand. The deleted rule for promotions had made that safe.

**Fix:** A new voter counts for a commit only once it holds its promotion.

**Test:** `Raft.NoCommitRestsOnAVoterThatHasNotHeardOfItsPromotion`. The explorer now splits appends in half of its runs.

**Cost:** None known.
