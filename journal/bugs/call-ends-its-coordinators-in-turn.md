# A call that ended its node was passed to the next, until its deadline

**Status:** Fixed in part: it reaches two nodes at most.

**Found by:** the SQL tester and the tester of limits, at 13bb2623.

**How it showed:** One statement crashed its coordinator or took it past its memory, and the next leader of the result group died of it too. With nodes that restart, that went on for up to a minute.

**Cause:** The entry node forwards a call to each new leader, and a coordinator asks each new leader of a partition. The PostgreSQL front end repeats a `503` too.

**Fix:** A call goes to no further node once the connections to two leaders that had it have broken. It gets `503 nodes_lost`, which the PostgreSQL front end does not repeat. The statements themselves are mended apart.

**Test:** `Forwarded.AStatementThatEndsEach*` and `Forwarded.AStatementOutlastsOne*` in the simulator.

**Cost:** A call that is under way at two unrelated failures of its group gets that refusal. One failure costs what it did.

**What failed:** To stop after the first death would spare a majority of three nodes. But from outside that death looks like any `kill -9`, so every failover would refuse the running statements. Counting silent leaders, and not only broken connections, would refuse long statements whenever leaders move twice. Nothing stops a plan that ends all its hosts at once, or a client that sends the statement again.
