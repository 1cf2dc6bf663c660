# A partition cannot be rescued from a newcomer that missed its promotion, and the voter that it replaced has deleted its copy

**Status:** Fixed

**Found by:** the record tester, at d0bcc98. 0.4.0 has it too.

**How it showed:** With the default limits, node 3 of three was drained onto node 4. Node 4 stalled just after it had copied a partition, and within 300 ms node 3 logged "group 29 has left this node" and deleted its files.
Then the disks of nodes 1 and 2 were lost, and node 4 was restarted. The operator started both empty and ran `declare-lost 1 2`, which succeeded. Every other group came back. That partition never did, though nodes 3 and 4 both
ran on their own disks and node 4 held every row. `status` showed its voters as 1, 2 and 3, and advised to see "A lost majority". Writes and wide calls that touch it get `503`, the drain does not end, and no table job can end, so only a backup helps.
It came first in a random run, during a growth, and then in 3 of 4 aimed tries. A result group was caught in the same way once. If the newcomer goes on before the loss, the rescue ends.

It takes the loss of a majority, and a newcomer that hears nothing between its promotion and that loss.

**Cause:** The swap and the configuration after it can both be committed by the two voters that stay, so the newcomer need hold neither. `Steward::is_whole` asks only that each voter's `match` reaches the log's base and the commit index of 2 to 4 s ago,
and that it is not yet suspected. So the leader tells node 3 that the group is whole while node 4's log still lists node 4 as a learner. `Raft::losses` and `Raft::campaign` let only a voter of its own log stand or rescue, and node 3 has only a tombstone.
A newcomer that held the swap but not its end was stranded too, as it needed the vote of the deleted replica.

**Fix:** A swap ends in favour of a live newcomer only once that holds the swap, so it knows itself for a voter. If it falls silent first, the seat goes back, as before. And a removed replica keeps its files until every voter holds the latest configuration.

**Test:** `Survivors.GoOnThoughANewcomerMissedTheEndOfItsMove`. The tester's case on real processes aimed a pause at the deletion, and now finds none. With the loss made after such pauses anyway, four runs of four were rescued.

**Cost:** A move can take a heartbeat longer, and the old replica's files can stay until it next asks.
