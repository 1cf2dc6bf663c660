# A test's cut between two nodes leaves one of their connections whole

**Status:** Fixed. The test was wrong.

**Found by:** the fixer of the rescues, when `test_nodes_that_the_gateways_hear_are_not_declared_lost` failed once.

**How it showed:** With node 1 cut from nodes 2 and 3, a write through node 2 got `503` for 90 s. That part of the test failed in 3 of about 300 further runs. In each, node 1 still led with a sound follower across the cut.

**Cause:** `put_behind_proxy` restarted a node at its old port and only advertised the proxy. A peer that dialled before it had the new address connected past the proxy. So node 1 kept its majority over that connection,
while the same follower's connection for requests was cut, and no detour was left. The product does not serve through such a pair of faults; it promises that for one cut link.

**Fix:** The node also listens on a new port, so that every connection passes the proxy. The cut is now whole, and no limit or assertion has changed.

**Test:** The four tests that use that function. The part that had failed passed 400 runs of 400.

**Cost:** None.
