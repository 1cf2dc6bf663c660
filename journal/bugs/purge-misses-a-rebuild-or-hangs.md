# A purge succeeded while a new disk took the deleted rows in, and hung when a node froze

**Status:** Fixed.

**Found by:** the `promises` and `known` testers, at b4b186c.

**How it showed:** A node on an empty disk answered the purge at once, and then copied from peers that had not finished. A node that was
stopped with `SIGSTOP` held the command for hours without a word.

**Cause:** A node purged only the replicas that it had, and was asked once with a timeout of six hours.

**Fix:** A node refuses while it lacks a replica that the catalog gives it. All nodes are asked every second, and once more at the end, for
a stamp that changes with a restart or a copy. Silence for 10 s, or another stamp, fails the purge by the node's name, and the command tries
again.

**Test:** `test_a_purge_does_not_end_before_a_new_disk_has_its_replicas` and `test_a_purge_names_a_node_that_freezes_meanwhile`.

**Cost:** One small message to each node a second during a purge.
