# A lone fork serves for good, through sound nodes too and without an alarm, if they cannot elect a leader

**Status:** Fixed

**Found by:** the tester of the rescue's mends, at 19dbda9. 0.3.0 gives the same wrong reads. The fix for [a fork's moved partitions](fork-takes-moved-partitions.md) misses it, and the alarm is gone: in the one run on 0.3.0, with two nodes, `status` was critical and named node 1.

**How it showed:** A cluster grew from one node to two, or to three of which node 3 was down. Node 1 came back on a copy from when it was alone, rebooted and without seeds. Node 2 ran throughout, and reached it.
Still, reads through **both** nodes lacked an acknowledged row, and writes got `200`, after 55 s and also after node 1 was restarted with the right seeds. `status` had only warnings, such as "A replica is missing or behind ... Running nodes catch up by themselves".
With `--replicas 2` and three running nodes it is the same for partitions that node 1 still holds. The writes of that time go with the fork. With node 3 up, it is set aside at once. It breaks D3, F2 and V6. The known issue says that such a node answers only "until the others reach it".

**Cause:** Only a leader's `Append`, or a notice of removal to a node that is no holder, sets a fork aside. Node 2 needs node 1's vote, so it never leads, and node 1 is a holder.
`Raft::receive` now drops the fork's `Append` in silence, as `tell_if_removed` says nothing to a member. Node 2's router follows the only leader that there is.

**Fix:** A replica that turns down a fork's entries, or gets a fork's notice of removal, now answers with its own committed configuration. A replica that is a voter there and contradicts it has gone back in time, and sets itself aside.
It does not if it knows that group's quorum to be lost, or if its term is hundreds higher, which is the mark of a rescue. The rules are together in `src/raft/forks.cc`.

**Test:** `test_a_fork_stops_serving_once_a_sound_node_reaches_it`, `ForkBesideOneDisk.*` and `Raft.ARescuedGroupDoesNotGiveWayToAReplicaThatMissedTheRescue`.

**Cost:** The group then has no majority, so it serves nothing until the fork's node is emptied and declared lost. `status` is critical meanwhile. A fork that was elected over 500 times more often than the sound group is taken for a rescue, and gives way only to a leader.
