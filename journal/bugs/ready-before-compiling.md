# A node that started before its peers was ready before it had compiled

**Status:** Fixed

**Found by:** the upgrade tester, at c1e4fcb

**How it showed:** After an upgrade, a gateway that started first answered `/readyz` with `200` while it was compiling, and `status` advised deploying again.

**Cause:** Its three tries failed while no peer ran, and it gave up waiting.

**Fix:** A failure counts only if the node was in touch with the cluster when the try began.

**Test:** `DeployTest.ANodeThatStartsBeforeItsPeersIsNotReadyUntilItHasLoaded`

**Cost:** None.
