# A copy from when the cluster had one node is served, if that node has no other seed

**Status:** Open. No fix exists on that node alone.

**Found by:** the `consensus` tester, at b4b186c. With a present node among the seeds it is [fixed](old-disk-asks-too-few.md).

**How it showed:** The node elects itself and answers from the copy, until a leader of the grown cluster reaches it.

**Cause:** Its folder, its settings and all that it hears are the same as after the reboot of a cluster that never grew.

**Fix:** None. When the others reach it, its replicas are [set aside](forks-go-unnoticed.md) with what they have taken meanwhile.

**Test:** `test_a_copy_from_when_the_cluster_had_one_node_is_not_served_without_seeds`, which is expected to fail.

**Cost:** None.
