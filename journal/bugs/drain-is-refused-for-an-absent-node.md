# A drain is refused for good while another node is only absent

**Status:** Fixed

**Found by:** the fixer of the rescues, on a lead from reading the code.

**How it showed:** With four nodes, of which one had been silent for 10 s, the drain of another got `409 too_few_nodes` and the advice to add a node. Under its `Idempotency-Key` it got the same after the node was back.

**Cause:** The catalog counts only active nodes, and remembers a final refusal.

**Fix:** If the absent nodes would make up the number, the node that is asked answers `503 nodes_absent` and proposes nothing. The catalog's own rule stays, since logged entries must apply as they did.
So a request that is under way just as a node becomes absent can still get the `409`. `drain` with several ids checks first by itself, and its refusal now also says to start the nodes that are away.

**Test:** `Changes.ADrainIsNotRefusedForGoodWhileAnotherNodeIsAbsent`.

**Cost:** `drain` tries for 30 s before it reports such a refusal.
