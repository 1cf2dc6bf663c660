# A rollback to a version from before an upgrade fails through a node without the toolchain

**Status:** Fixed

**Found by:** the `upgrade` tester, at c1e4fcb, as a lead.

**How it showed:** It got `503`, though other nodes could compile the version, or had done so.

**Cause:** The deployer used only its own compiler when the listed native code did not load.

**Fix:** It first asks `Remakes`, which uses what is kept on this node, its compiler, or any peer.

**Test:** `DeployTest.ANodeWithoutTheToolchainRollsBackToCodeOfAnotherRelease`.

**Cost:** If no node can compile, the refusal comes only once all have been asked.
