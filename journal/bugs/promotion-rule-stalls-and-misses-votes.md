# The rule for promotions stalled groups for good, and still let a term have two leaders

**Status:** Fixed

**Found by:** the `consensus`, `control` and `known` testers, at b4b186c.

**How it showed:** A group never committed again if an earlier voter died, or was full, just after a promotion. And an old disk could vote again in a term that a new voter had won.

**Cause:** Doubt did not ask learners. The patch for that demanded a majority of the earlier voters for commits, but not for votes, and the shipper did not know of it.

**Fix:** The rule is deleted, and doubt awaits learners: rules 3 and 5 of [the design](../doubt-and-swaps.md).

**Test:** `Schedules.ATermWonWithANewThirdVoterIsNotWonAgainAfterAnOldDisk`, `Schedules.AVoteForANewFourthVoterIsNotGivenAgainAfterAnOldDisk` and `Schedules.AThirdVotersPromotionCommitsThoughAnEarlierVoterDies`.

**Cost:** A group without a working leader also waits for a silent learner after a reboot.
