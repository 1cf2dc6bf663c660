# A rescue never ends if a former voter was declared lost by itself, and `status` blames the network

**Status:** Fixed

**Found by:** the tester of the rescue's mends, at 19dbda9. The fix for [separate declarations](separate-declarations-add-up.md) caused it: 0.3.0 passes the test.

**How it showed:** Seven nodes. While node 2 was down, partition 0 moved from {1, 2, 3} to {1, 2, 7}. Node 3 then died and was rightly declared lost. Then the disks of 1 and 7 were lost.
As "A lost majority" says, both were started empty and named in one command. It printed "nothing waits for the lost disk" for both, but partition 0 and 9 to 12 result groups got no leader.
`status` shows the partition on 1, 2 and 7, and says "An election takes under a second. If this lasts, check the network". If node 3 had not been declared yet, it advises `tallyhost declare-lost 3`,
which ends the rescue in 0.3.0 and now does not. Only `declare-lost 1 3 7` ends it, within 3 s. Nothing is lost. It breaks V6 and the documented rescue from one disk.

**Cause:** `Raft::is_one_loss` wants one declaration with every lost voter of the survivor's own log, which still has node 3. The operator cannot see that log, and neither `Examiner::leaderless` nor the node's log tells which disks one command must name.
The manual's "name again a node that was declared lost before" stands in the row about the two nodes, and node 3 no longer holds the group.

**Fix:** A replica that lacks only that one command reports the disks that it must name (`Raft::undeclared`). `status` then says so, and prints the whole command in place of the advice about the network.

**Test:** `test_a_rescue_ends_though_a_former_voter_was_declared_lost_before`, which follows the advice.

**Cost:** The operator still needs a second command. To go on without it would let two declarations add up.
