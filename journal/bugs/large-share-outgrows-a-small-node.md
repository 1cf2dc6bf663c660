# A body of 60 MiB for one key takes nodes of 512 MiB past `memory`

**Status:** Fixed where the node that takes the write is as small as its replicas and the standby. Open otherwise.

**Found by:** the tester of the operator's tools.

**How it showed:** The leader reached 565 MiB, and a standby's nodes up to 748.

**Cause:** A partition's share is one entry, which is copied whole many times, and its limit did not shrink with `memory`.

**Fix:** Below 1 GiB it does, to half of `body_bytes` at 512 MiB.

**Test:** `test_a_small_node_refuses_a_share_that_it_cannot_hold`. `test_a_large_gateway_spares_small_replicas` is an expected failure.

**Cost:** Such a body gets `413` on small nodes.

**What failed:** To lower the limit of an update's whole rows too [stopped `load`](load-does-not-cut-an-update.md). Nothing was built for the rest, which needs each node's memory in the catalog, and the standby's at its primary.
