# One cut link stops the repair of a dead node, a drain or a growth, and `status` says to wait

**Status:** Fixed.

**Found by:** the `record` tester, at d7bdfce.

**How it showed:** Five nodes held 40 partitions, and one link was cut. Each case was watched for a minute, and ended within 7 s once the link was back.

| Case | After a minute | Without the cut |
|---|---|---|
| Node 5 dies, and its replacement, node 6, cannot reach node 1 | 9 partitions still had two replicas, though only 4 groups were moving | repaired in 18 s, of which 10 are `replace_absent_after` |
| Node 5 is drained, and nodes 1 and 4 cannot reach each other | it still held 12 replicas | removed in about 10 s |
| Node 6 joins, and cannot reach node 1 | it had 8 of its 24 replicas | |

In all three, `status` did not name the link. It said "4 groups are moving. Wait." and "Running nodes catch up by themselves". Calls and writes were served, so nothing else shows that the partitions stay one failure from an outage.

**Promise broken:** V2 (a dead node's replicas are made again without an operator), V4 (`drain` ends, and a new node takes its share), and "Anything less is named, as is a link that fails" in operations.md.

**Cause:** A learner gets entries only from its leader, directly. A leader that cannot reach it does not hand over to a voter that can, and `moves_to_take_back` gives up a move only if its destination is dead, draining or full.
The stuck moves keep their places in `arriving[id]` in `next_moves`, so four of them also block every other move and repair to that node, whoever leads the group. They also hold the plan's stage in `Governor::advance` for two minutes at a time.
`status` learns of links from failed dials and from the sweeps of the catalog's leader alone, so it misses a link whose connections open and then carry nothing, or are closed at once.

**Fix:** A leader that has not heard a wanted learner for 2 s, while the catalog takes that node to be running, hands the group to another voter 2 s later. If the move had been going on, it waits for as long again, up to twice `absent_after`. No leader gives a group back to its preferred one while it has such a learner.
The catalog's own leader always waits that long, or turns could keep it from ever finding a dead learner absent. A leader reports the members that it does not hear, so `status` names the link.

**Test:** `Repairs.ADrainEndsBesideAnyCutLink`, `Repairs.ADeadNodeIsReplacedByOneThatALeaderCannotReach` and `tests/operations/test_moves_beside_a_cut_link.py`.

**Cost:** A destination that dies can cause one or two needless hand-overs. A group with one voter has nobody to hand over to, so its move still waits for the link.

**What failed:** Telling silent members by their nodes, which [took a rebuild for a cut link](rebuild-is-taken-for-a-cut-link.md).
