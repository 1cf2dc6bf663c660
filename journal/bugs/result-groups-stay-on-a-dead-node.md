# The result groups stay on a dead data node though another could take them, and a gateway's stop then ends all calls

**Status:** Fixed.

**Found by:** the `record` tester, at d7bdfce.

**How it showed:** A cluster had three data nodes and two gateways, so its 24 result groups lay on both gateways and one data node. That data node was killed and given up for dead. All 24 groups still had it as a voter 25 s later, and the plan keeps it for good,
though two running data nodes held no results. When one gateway was then stopped, as for an upgrade, all 24 groups lost their leader, so that no call could be answered, while every partition still had its majority.
With four data nodes the groups were repaired, and the same stop cost nothing.

**Promise broken:** V2: a dead node's replicas are made again without an operator. operations.md excepts only a cluster with as many nodes as replicas, and here four running nodes could hold a result group. No answer was wrong.

**Cause:** When there are too few data nodes for the partitions, `data_holders` keeps the dead one among the holders, and `plan_results` draws on that same list. `choose` ranks an incumbent above a newcomer before it looks at a node's state, so the dead node keeps its place.

**Fix:** A dead or draining data node is left out of the plan of the results, unless the others and the gateways are too few.

**Test:** `tests/operations/test_results_of_a_dead_node.py`.

**Cost:** None.
