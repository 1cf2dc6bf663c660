# A drain waits without saying why, if a death leaves too few nodes

**Status:** Fixed

**Found by:** the fixer of the rescues, on a lead from reading the code.

**How it showed:** One node of four died while another was draining. `drain` stayed at "7 replicas left to move", and `status` said to wait. Nothing was lost, writes went on, and the drain ended once the dead node was back.

**Cause:** The draining node rightly keeps its replicas while no node can take them, but nothing said so.

**Fix:** `status` and `drain` say that too few data nodes are left, and `status` says to start the dead ones or add one.

**Test:** `Diagnosis.ADrainThatADeathHasLeftTooFewNodesIsNamedAndEndsWithANewNode`.

**Cost:** None.
