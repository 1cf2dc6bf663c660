# An old copy of an only node takes the partitions that have left it

**Status:** Fixed

**Found by:** the consensus fix tester.

**How it showed:** A node came back on a copy from when it was the only one, without seeds. For each partition that had left it, all three sound replicas were set aside, and reads lacked acknowledged rows. 0.3.0 does the same.

**Cause:** No leader sends to a node that its group has left, so the fork was not seen. It took the cluster's catalog and added the holders as learners. As an only voter it won any contest of terms, and a contradiction always set the receiver aside.

**Fix:** An `Append` says whether its sender is the only voter. If such a one contradicts the receiver, it is dropped before its term counts, provided that the receiver's group has several voters, most of them not lost, or that the catalog does not place the group on the sender. The receiver answers with a notice of removal. An only voter that is no holder sets itself aside on a notice that contradicts it, and asks the holders for one. Its replica of the catalog does not go past the grown cluster's copy, unless that one's holders are declared lost.

**Test:** `test_partitions_that_have_left_a_forked_node_keep_their_rows` and `Fork.ThatLeadsInAHigherTermSetsNoVoterAside`.

**Cost:** One byte in each `Append`. With one replica, a partition that never left the node has no second history to compare.
