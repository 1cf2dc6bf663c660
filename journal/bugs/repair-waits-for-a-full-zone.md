# A repair waits while the only zone that may take it is full

**Status:** No bug. The wait is by design.

**Found by:** reading the planner, after 0.3.0. It was confirmed on simulated nodes.

**How it showed:** In three zones of two nodes, one node died while its neighbour's disk was full. Its groups stayed on two replicas.

**Cause:** A zone holds at most its share of a group, and a full node takes no replica. A third replica in another zone would give that zone the group's majority.

**Fix:** None is needed for the repair to end: `status` names the full disk, and the repair goes on by itself once there is room, or another node in that zone. Meanwhile the group survives no further loss.
A third replica in a wrong zone would survive the loss of one node, but the planner has one limit for all groups, and relaxing it would also let drains and balancing crowd a zone.

**Test:** `Repairs.WaitForRoomInTheOnlyZoneThatMayTakeThem`.

**Cost:** None.
