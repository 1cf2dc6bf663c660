# The cap on services' memory kept deployed services from loading

**Status:** Fixed

**Found by:** reading the code, at c1e4fcb

**How it showed:** Services that took more than a quarter of a node's `memory` together ran on b4b186c. After the upgrade the last ones were refused with `service_memory`.

**Cause:** A deploy and the load of a service that is in the catalog had the same cap.

**Fix:** A service that is deployed already, or is being restored, loads while all take half of the memory. A new one still has the quarter. Beyond half, the refusal stays and `status` names it, since work and caches share only three quarters.

**Test:** `MemoryBoundsDeathTest.ServicesThatAreDeployedAlreadyMayTakeHalf`. No upgrade with that many services was run.

**Cost:** Such a node has less room for work and caches, as it had before the cap.
