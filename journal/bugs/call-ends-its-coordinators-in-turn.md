# A call that ended its node was passed to the next, until its deadline

**Status:** Fixed in part: it reaches two nodes at most.

**Found by:** the SQL tester and the tester of limits, at 13bb2623.

**How it showed:** One statement crashed its coordinator or took it past its memory, and the next leader of the result group died of it too. With nodes that restart, that went on for up to a minute.

**Cause:** The entry node forwards a call to each new leader, and a coordinator asks each new leader of a partition. The PostgreSQL front end repeats a `503` too.

**Fix:** A call goes to no further node once the connections to two leaders that had it have broken. It gets `503 nodes_lost`, which the PostgreSQL front end does not repeat. The statements themselves are mended apart.

**Test:** `Forwarded.AStatementThatEndsEach*` and `Forwarded.AStatementOutlastsOne*` in the simulator.

**Cost:** A call that is under way at two unrelated failures of its group gets that refusal. One failure costs what it did.

**What failed:** To stop after the first death would spare a majority of three nodes. But from outside that death looks like any `kill -9`, so every failover would refuse the running statements. Counting silent leaders, and not only broken connections, would refuse long statements whenever leaders move twice. Nothing stops a plan that ends all its hosts at once, or a client that sends the statement again.

## Why no rule of forwarding spares the second node

The aim is that no call goes on from a node that it has ended, and that ordinary failovers cost no more. Take two runs in which a node gets the same call. In one, the call takes it past its memory, and the kernel kills it. In the other, an operator kills it at that moment.
Both are a `SIGKILL`, so the node sends and stores the same bytes in both, and no other node can tell them apart. A rule that forwards in the second run forwards in the first, and one that stops in the first refuses the running calls of every failover.

| Weighed | Why not |
|---|---|
| A crashing node names the call that it was running | A killed one runs no handler. A crashed one has told it only at its next start, long after the failover |
| After a death, forward only what has run well before | Every new statement would fail at a failover, and a known one can meet other rows |
| After a death, run the call under smaller caps | The caps are what such a call has escaped |
| Run each repeat in a process of its own | This would meet both aims. But a call shares its node's memory, caches and connections, so it means another design of both coordinator and host |

So the bound of two stays, and each deadly call is mended as a bug of its own.
