# If one node is gone and another reboots, their groups serve nothing until `declare-lost`

**Status:** A limit, which stays. No safe fix exists.

**Found by:** the `promises` tester, at b4b186c.

**How it showed:** Two of three replicas ran, and the group had no leader until the third was declared lost.

**Cause:** The node that rebooted cannot prove that its disk is current. The two cannot tell this from the case in which the third is only cut off, and holds the sole copy of a write that an old disk has forgotten.
A floor that names an uncommitted entry of a voter that dies just after a reboot is the same case.

**Fix:** None. `status` names the node, and `declare-lost` ends the wait.

**Test:** `test_a_group_serves_after_a_reboot_while_one_node_is_gone` checks that the group waits, and that the command which `status` prints ends the wait. `test_a_reboot_while_one_node_is_gone_needs_no_operator` is expected to fail.

**Cost:** Availability, until the operator acts.

**What failed:** Two ideas, both on paper. A timer would lose that write. A peer could vouch for a clean stop, by keeping a mark that the stopped disk holds too. But the node may then run again while that peer is cut off, and be
restored to a copy from the stop, for which the peer would still vouch. So every plain restart would first have to reach each peer that keeps a mark, which moves the same wait to a more common event.

The second idea was checked again, with A gone, B rebooted and C vouching. B stops cleanly, and its folder is copied. It runs again while C is cut off, and commits a write with A. A dies, and B is put back to the copy and rebooted.
B and C now hold and hear exactly what they would if B had never run again, and the write is on neither. So C's word is safe only if B takes it back from C before it acknowledges anything, and then a restart of B with C away stops the group, where today it does not.
It would also do nothing for a power loss, which is what the test does.
