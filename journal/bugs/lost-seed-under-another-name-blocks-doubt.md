# `declare-lost` never ended if a seed was spelled otherwise than its node advertised itself

**Status:** Fixed

**Found by:** the consensus fix tester.

**How it showed:** Two nodes advertised `localhost` and had seeds at `127.0.0.1`. One died, the other rebooted, and its replicas stayed in doubt.

**Cause:** A silent seed was matched to a lost node only by comparing the two strings.

**Fix:** The addresses of lost and dismissed nodes are resolved too. A node also keeps, in `cluster/seeds`, which node answered under each seed. Such a seed is not awaited once that node is lost, unless its name now has other addresses.
A seed that has never answered this node, or that stands for several addresses, is still awaited, since it could be a node that holds the groups now. `status` then says to check the seeds.

**Test:** `test_a_lost_node_is_not_awaited_as_a_seed_under_another_name`, and `test_a_lost_node_is_not_awaited_as_a_seed_at_an_address_that_the_catalog_lacks`. No test has a name that stops resolving.

**Cost:** A lookup for each such node at a start, one small file, and a call every 10 s to a seed that has never answered.
