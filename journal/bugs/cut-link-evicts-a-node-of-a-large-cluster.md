# In some large clusters, one cut link to the catalog's leader still gets a running node given up for dead

**Status:** Fixed.

**Found by:** the `record` tester, at d7bdfce.

**How it showed:** In a cluster of 43 nodes, the links from the catalog's leader to nodes 31 and 43 were cut, and both stayed `active`. Both were then stopped until they were `absent`, and started again. Node 31 was `active` within seconds.
Node 43 stayed `absent` and became `dead` after `replace_absent_after`, though it ran and reached all the other nodes. It was `active` again once the link was back. `status` named it as out of touch with the catalog's leader.

**Promise broken:** replication.md, Finding a leader: "The catalog's leader sweeps a silent node through another too." It is what is left of `cut-link-evicts-a-node.md`, and bears on V3, since a dead node loses its replicas and gets no new lease.

**Cause:** Above 32 nodes, `Sweeper::sweep` does not ask an absent node through the bridge (`long_gone`), and leaves it to its squad's relay. A node that is alone in its squad is that relay itself, so it is only asked directly.
That is the last node whenever the number of nodes leaves a remainder of one by the squads' size, as 43, 57, 73 and 91 do.

**Fix:** Every silent node is asked both directly and through the bridge, however long it has been silent. That also covers a whole squad that returns behind cut links.

**Test:** `Diagnosis.AbsentNodesOfALargeClusterReturnBesideCutLinks`. The tester's case passes on real nodes.

**Cost:** Above 32 nodes, the catalog's leader sends one more message a sweep for each absent or dead node.
