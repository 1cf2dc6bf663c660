# Two declarations still add up to a rescue if one of the nodes runs on an empty folder

**Status:** Fixed

**Found by:** the tester of the rescue's mends, at 19dbda9. No fix caused it; the one for [separate declarations](separate-declarations-add-up.md) misses it.

**How it showed:** While node 2 of seven was down, a partition moved from {1, 2, 3} to {1, 2, 7}, and 1 and 7 acknowledged a row. Nodes 1, 3 and 7 then stopped. `declare-lost 7` was run, node 7 was started on an empty folder, and then came `declare-lost 1 3`.
Node 2 went on alone, and a read lacked the row, though no command had named both 1 and 7. If node 7 stays down, the partition waits, as replication.md says: "If the group loses more than one disk, a single command must have named them all."
It takes three nodes that fail, and a missed move.

**Cause:** `Raft::is_one_loss` counts holders so as to cover a promotion that the survivor missed. But `Directory::holders` has each node's present disk, and the new one is not given up. So the disk that had the row is in neither set, and the empty one answers the review.

**Fix:** The disks that one command must name now include the earlier disks of each holder's node, whether or not they were ever declared lost (`Raft::losses`). A disk is left out if the survivor's log has a later one of that node, as it can then hold nothing newer.

**Test:** `test_a_holder_that_was_declared_lost_by_itself_holds_up_a_rescue`, also with a node that was emptied and never declared, and `Raft.ARescueNeedsTheWordForEachEarlierDiskThatItsLogHasMissed`.

**Cost:** If the survivor missed a move to a node that has ever had another disk, the command must name that node too. `status` prints it.
