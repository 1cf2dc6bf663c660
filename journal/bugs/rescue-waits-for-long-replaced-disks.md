# A rescue waits for disks of healthy nodes that were replaced long before the loss

**Status:** Fixed

**Found by:** the tester of the consensus fixes, at 59971d5. The fix of `declarations-add-up-past-an-empty-folder.md` caused it; 0.4.0 ends this rescue.

**How it showed:** In a healthy cluster of six, nodes 3, 4 and 5 had each had a disk replaced. Later nodes 2 and 6 failed together. The operator ran `declare-lost 6`, and then `declare-lost 6 2`, as the manual says.
The command succeeded, but three partitions stayed without a leader. `status` said that earlier disks of nodes 3, 4 and 5 "may hold acknowledged writes", and asked for `declare-lost 2 3 4 5 6`, which names every node but the survivor.
Those disks were gone before the moves began, and the survivor had missed nothing. If one of those healthy nodes is down when the operator follows the advice, its sound disk is declared lost too.

**Cause:** The first command makes node 6 dead while the catalog still has node 2 as active, so moves to other nodes are planned for groups that have no majority. `Raft::losses` then counts every earlier disk of each new holder, however long ago it was replaced.

**Fix:** The catalog notes which disk a node has when a move chooses it (`Catalog::chosen`). Its earlier disks then do not count for that group.

**Test:** `test_a_rescue_needs_no_word_for_disks_that_were_replaced_long_ago`.

**Cost:** One more field in the catalog. For a move that an earlier release began, all earlier disks still count.
