# A move never ended if its destination died, was drained or was full

**Status:** Fixed.

**Found by:** the `promises` and `consensus` and `control` testers, at b4b186c.

**How it showed:** A drain of a dead newcomer never ended. A group with two dead destinations was never repaired again. A dead
node's replicas were assigned to a full node, and stayed missing.

**Cause:** The planner knew only the wanted placement. It took a draining node for a living one, and knew nothing of room.

**Fix:** Leaders report the real voters of moving groups, and nodes their room. A move to a node that is dead, draining or full is
taken back to the real voters, and planned anew. A full node keeps its replicas and gets no more. A move that is only slow goes
on.

**Test:** `Repairs.*`.

**Cost:** None measured. If the only node that the zones allow is full, the repair waits for room, and status names both.
