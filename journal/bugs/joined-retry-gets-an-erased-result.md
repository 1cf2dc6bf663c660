# A retry that joined a deposed coordinator's call got an erased result

**Status:** Fixed

**Found by:** the `record` tester, at c1e4fcb, as a lead from the code

**How it showed:** In the simulator, the next leader served and erased a result while the old one had not yet heard of its publication. A later retry through a node with an old route got the answer from the old one.

**Cause:** A call shared its own result with all who had joined it.

**Fix:** If the group's term has changed since the call began, they look the key up behind a fence.

**Test:** `Erasure.ARetryThatJoinsTheCallOfADeposedCoordinatorDoesNotGetTheResult`

**Cost:** One more round trip for such a retry.
