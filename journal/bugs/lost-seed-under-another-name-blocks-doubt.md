# `declare-lost` never ended if a seed was spelled otherwise than its node advertised itself

**Status:** Fixed in part

**Found by:** the consensus fix tester.

**How it showed:** Two nodes advertised `localhost` and had seeds at `127.0.0.1`. One died, the other rebooted, and its replicas stayed in doubt.

**Cause:** A silent seed was matched to a lost node only by comparing the two strings.

**Fix:** The addresses of lost and dismissed nodes are resolved too. A seed that shares no address with the lost node, or whose name no longer resolves, is still awaited, since it could be a node that holds the groups now. `status` then says to check the seeds.

**Test:** `test_a_lost_node_is_not_awaited_as_a_seed_under_another_name`.

**Cost:** A lookup for each such node at a start.
