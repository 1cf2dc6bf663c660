# All nodes asked all others for a report at one moment, every hour

**Status:** Fixed.

**Found by:** the engineer of lending, in traces of the simulator.

**How it showed:** Sixty seconds after their start, all 120 simulated hosts were stopped for a quarter of 0.6 s, and a dozen lent their leaders.

**Cause:** Before it scrubs its result store, a node checks that its peers could repair it, by a report that asks every node. Every node did that, also those without results. Among 300 that is 90,000 requests at once.

**Fix:** Only a node that holds a result group asks.

**Test:** `Scale.AnIdleHostTalksToItsPeersAndAFewOthers`.

**Cost:** None. Up to 24 holders of results still ask at about the same time.
