# After a passing error of the result store, calls ran a version that had been replaced

**Status:** Fixed

**Found by:** the `fences` tester, at b4b186c.

**How it showed:** A coordinator had missed a deploy, and its result store met `ENOSPC` for a moment. About 60 calls that were sent after the deploy's `200` were published with the earlier artifact.

**Cause:** The replica started again from its checkpoint and kept its term. Until it had replayed its log it showed that checkpoint's floor, which the coordinator took for current.

**Fix:** The floor that a store shows never falls. It comes from committed entries, so it is true during any replay.

**Test:** `Results.TheFloorStaysWhileTheStoreStartsAgainFromAnEarlierCheckpoint`.

**Cost:** None.
