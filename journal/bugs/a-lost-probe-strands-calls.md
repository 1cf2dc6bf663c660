# One lost answer could leave a node's calls without a coordinator for ten seconds

**Status:** Fixed. It was in no release.

**Found by:** a reviewer, by reading.

**How it showed:** In the simulator a node that had just started lost its first messages to the gateways. Its calls without a key then got `503 no_leader` at their deadlines.

**Cause:** Such a call waits for a leader that has answered a probe, and no leader got a second probe while the first was out. An answer is lost without a sign when its sender's queue is full.

**Fix:** A silent leader is probed every `doubt_host_after`, for as long as calls pass it over.

**Test:** `Forwarded.ACallWithoutAKeyOutlastsTheLostAnswersToItsProbes`.

**Cost:** Ten small messages a second from each entry node to a paused gateway.
