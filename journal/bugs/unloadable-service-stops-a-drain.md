# A service that no node can load keeps a drain from ending

**Status:** Fixed

**Found by:** the calls fix tester.

**How it showed:** A drain stayed at "4 groups are moving". The fix for [a node that cannot load](one-node-cannot-load.md) caused it.

**Cause:** Every node was unwilling to lead, and no leadership goes to an unwilling node. So a leader that had to leave its group never could.

**Fix:** A leader that is in the way of a move, and is itself unwilling, hands over to an unwilling voter if no willing one takes it.

**Test:** `test_a_drain_ends_though_no_node_can_load_every_service`.

**Cost:** A move still waits if its leader is the only voter that can load every service, as it would take a service down. While no node is willing, a stop hands nothing over, and costs an election.
