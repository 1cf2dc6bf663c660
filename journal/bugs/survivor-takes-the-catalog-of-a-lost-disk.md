# After a reboot, the survivor of a rescue takes the catalog of a lost disk, and serves nothing

**Status:** Fixed

**Found by:** the tester of the consensus fixes, at 59971d5. The calls to lost nodes, from the fix of `copy-of-a-rescued-node.md`, caused it; 0.4.0 serves in this case.

**How it showed:** Node 1 of three went on alone after `declare-lost 2 3`. While it was down, the two lost disks turned up and their catalog passed its version. Node 1 then rebooted while node 2 ran on its lost disk.
Node 2 stopped, as it should. But node 1 had forgotten that any disk was lost: every group waited for "the old disk of nodes 2, 3", and every request got `503`, until the operator declared both lost again.

**Cause:** `Inquirer::uncalled` has each lost node asked for its catalog, and `ask` absorbs the answer whichever disk gave it. A node that has just started sends its whole catalog, and that one has no lost disks. The replicas are still in doubt, so no leader can mend the copy.

The catalog's leader has the same gap, also in 0.4.0: it reconciles with the copy of a lost disk that answers one sweep. A table that was dropped on the lost disks was then dropped on the survivor, with the rows that it had taken since the rescue.

**Fix:** An answer names the disk that gave it, and no node takes a catalog from a disk that some group has gone on without. The catalog's leader passes over its beats too.

**Test:** `test_a_survivor_serves_after_a_reboot_beside_a_lost_disk`. The leader's half has no test of its own.

**Cost:** None.

**What failed:** Ignoring every lost disk, and only in the first calls. Other fetches still took its catalog, and a lost gateway's later copy was no longer taken over.
