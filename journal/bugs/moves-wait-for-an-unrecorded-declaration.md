# Moves to a disk stall for a minute after a `declare-lost` of it that was never recorded

**Status:** Fixed

**Found by:** the simulator, at e905b70, in one of 22,000 seeds. It has not been shown on real processes.

**How it showed:** Seed 4021901 failed with "a node was not removed". Two groups promoted a learner and took that back every 50 ms for 50 s, and two draining nodes waited for them. The moves then went on. Nothing was lost.

**Cause:** The flapping was traced, and the rest is from reading. A node remembers a declaration for a minute, even if the catalog never records it, and the disk came back meanwhile. `Planner::change_voters` promotes a learner that is ready though it counts as gone, and `end_swap` gives the seat back.

**Until 0.6.0:** It had no fix. Not promoting such a learner would end the flapping, but not the wait.

**Fix:** To the planner, a disk that the catalog wants and that follows the leader is not gone, whatever was declared.

**Test:** `Rescue.ADeclarationThatWasNeverRecordedHoldsUpNoMove`.

**Cost:** None.
