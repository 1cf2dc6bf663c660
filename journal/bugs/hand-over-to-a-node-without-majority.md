# A preferred leader that reaches no majority keeps its group without a leader

**Status:** Fixed.

**Found by:** an author, with a new test of [moves beside a cut link](cut-link-stops-repairs-and-drains.md). It showed on simulated nodes, and was not tried on real ones.

**How it showed:** A group had four voters in the middle of a move. One was dead, and the link between two others was cut. Only the fourth could win an election, and the group went through 359 terms in two minutes.
Five replicas, of which two are dead, get there without a move.

**Cause:** The preferred leader asked for the group as soon as it had a leader, was given it, and lost the election. Its wait grew only when it lost a group that it had led.

**Fix:** A hand-over after which another node leads counts as a mishap, so the wait doubles.

**Test:** `Repairs.APreferredLeaderThatReachesNoMajorityLeavesItsGroupsInService` and `Repairs.ADeadNodeIsReplacedByOneThatALeaderCannotReach`.

**Cost:** While the faults last, such a group still has one election every 40 s.
