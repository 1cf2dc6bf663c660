# An only node that ran on an old copy takes the catalog from the cluster that has grown

**Status:** Fixed

**Found by:** the consensus fix tester.

**How it showed:** Once the copy's catalog had the higher version, the other two nodes took it. A table answered `404`, as in 0.3.0. With reigns, their sound replicas of the catalog were set aside as well.

**Cause:** A node took any whole catalog with a higher version, found itself unknown there, and joined the fork's group.

**Fix:** A catalog that is kept on one node, and has never heard of a node on which ours is kept, cannot come from ours (`is_early_fork`). No node takes it. The catalog's leader goes past its version and takes nothing of it, so the fork's node gets the cluster's catalog and its replicas are set aside.
A sound replica in doubt takes no floor from the fork's answer.

**Test:** `test_a_fork_with_a_higher_version_does_not_take_the_catalog` and `Reconcile.NothingIsTakenFromAnOnlyNodeThatRanOnAnOldCopy`.

**Cost:** The fork's changes of tables, services and principals are dropped, as are its rows. For a fork that has itself grown, see [its entry](grown-fork-sets-sound-replicas-aside.md).

**What failed:** Without the last rule, nodes that had rebooted never elected a leader of the catalog, as the fork's log was the longest.
