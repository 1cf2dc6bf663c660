# A reset connection and one crash end a statement as if it had ended two nodes

**Status:** Fixed in 0.10.0, from `upgrade finish` on.

**Found by:** the checker of the promises. It came with [the bound on forwarding](call-ends-its-coordinators-in-turn.md).

**How it showed:** A coordinator paused and lost its connections, and its successor was killed. The statement got `58000` over PostgreSQL's protocol, where 0.9.0 answered it.

**Cause:** Every reset of a connection counts as the end of that node.

**Fix:** Once two connections have broken under a call, its node asks both peers for how long they have run. One that ran all the time does not count. The call waits for the answers, and a single break asks nothing.

**Test:** `Forwarded.*OnlyLosesItsConnectionsIsNotLost` in the simulator.

**Cost:** One message of level 4. A call that meets two breaks waits for a round trip, and 500 ms at most.

**What failed:** A peer that gives no answer in that time still counts, even if it is only paused or cut off. It may as well be starting again, or its machine may be down, and a statement that ends a majority is worse than one that must be sent again.
