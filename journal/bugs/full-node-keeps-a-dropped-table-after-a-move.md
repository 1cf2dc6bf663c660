# A full node that has missed a move keeps a dropped table for good

**Status:** Fixed.

**Found by:** the fixer of the rescues, on a lead from [an earlier bug](full-node-polls-voters-that-have-left.md).

**How it showed:** Node 3 of a partition on nodes 1, 2 and 3 was full. Node 1 was drained to node 4 and stopped, and a table was dropped. Node 3 never took the smaller copy, so it kept the table's rows and stayed behind.
Had node 1 run on, its word could have stood in for that of node 4, as in the earlier bug; that was not run again.

**Cause:** Before it deletes its own blocks to make room, a replica asks the other voters whether they are sound. A full follower gets no entries, so it asked the voters from before the move.

**Fix:** It asks the nodes on which the catalog places the group, which during a move are both the old and the new ones. A node whose own catalog places the group elsewhere says no, in case the asker's is behind.

**Test:** `test_a_full_node_makes_room_for_a_copy_after_a_voter_that_it_knew_has_left`.

**Cost:** During a move, a full node also waits for the new replica before it gives up its own.
