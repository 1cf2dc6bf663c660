# A node with a stale catalog vouched for an old copy, though the seeds were right

**Status:** Fixed

**Found by:** the consensus fix tester.

**How it showed:** The only data node was restored to a copy from before the cluster grew, and started with a gateway that had been off since then. It served old rows, and acknowledged a write that was later gone.

**Cause:** The catalogs of `replicas / 2` other nodes were enough. Such a node has forgotten nothing, but it need not have heard anything.

**Fix:** If the merged catalog gives any group no more than `replicas / 2` nodes, every seed must answer too.

**Test:** `OldCopies.FromASmallerClusterDoNotTrustAGatewayThatSleptSince`.

**Cost:** After a reboot, a cluster with one data node (or two, with five replicas) waits for all its seeds even if it has gateways.
