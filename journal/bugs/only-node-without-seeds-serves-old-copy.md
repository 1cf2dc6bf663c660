# A copy from when the cluster had one node is served, if that node has no other seed

**Status:** Fixed

**Found by:** the `consensus` tester, at b4b186c. With a present node among the seeds it is [fixed](old-disk-asks-too-few.md).

**How it showed:** The node elects itself and answers from the copy, until a leader of the grown cluster reaches it.

**Cause:** Neither its folder nor its settings name another node.

**Until 0.6.0:** Boot memory keeps the addresses of the catalog's replicas. If the data folder's catalog is older than that note, they count as seeds. That covers a folder that is put back on a running machine.

After a reboot, or on another machine, the folder, the settings and all that the node hears are the same as after the reboot of a cluster that never grew. Whatever it does in one case it does in the other, so it could refuse
only if no single node ever served after a reboot. The data folder is the only lasting storage that a node is given, and it is what was put back. A second lasting note outside it would not help, since a restored machine or a new one brings that back or lacks it too. Nor would a wait for callers, since the others may be down for any time. When [any one](fork-serves-beside-one-sound-disk.md) of the others reaches such a node, its replicas are
[set aside](fork-missed-once-the-log-is-cut.md) with what they have taken meanwhile.

**Fix:** An only node without proof [waits for the operator](../waiting-for-the-operator.md), unless it is `standalone`. The note in boot memory is deleted.

**Test:** `test_a_copy_from_when_the_cluster_had_one_node_is_not_served_without_seeds` and `OldCopies.FromAnOnlyNodeWithoutSeedsWaitForTheLaterNodes`.

**Cost:** A cluster of one node needs the setting, or a command after each reboot.
