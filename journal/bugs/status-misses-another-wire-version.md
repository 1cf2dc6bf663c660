# `status` takes a node of another wire version for one that is down

**Status:** Fixed

**Found by:** the `upgrade` tester, at c1e4fcb, as a lead.

**How it showed:** It said "Not answering", and advised to start the node again.

**Cause:** Only the log had the cause of the failed handshake.

**Fix:** Each node reports the peers that answered its latest dial in another wire version, and `status` names them.

**Test:** `test_status_names_a_node_of_another_wire_version`.

**Cost:** None. Nodes of earlier releases still do not say it.
