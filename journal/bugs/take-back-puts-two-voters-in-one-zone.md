# A move that is taken back gives one zone two of a partition's three voters

**Status:** Fixed.

**Found by:** the `record` tester, at d7bdfce.

**How it showed:** Three nodes in three zones grew to nine, with copies slowed to a few seconds each. Partition 0 was on nodes 1, 2 and 3, and was moving from 2 to 8 and from 3 to 9, each within its zone.
Node 9 was drained, either while it ran or after it was killed, as operations.md advises for a node that will not return. Four seconds later the voters were 1, 8 and 2: the group had dropped the sound replica on node 3, its only one in zone 3.
When zone 2 was then stopped, the partition had no majority, and writes got `503`. Had that zone been destroyed, writes that only nodes 2 and 8 had acknowledged would be gone.
Left alone, the cluster mended it with one more copy, which took 6 s here and takes as long as the partition is large. `status` warned of the zone only between the two moves. Without the drain, no partition was ever crowded. One of eleven random runs of

**Promise broken:** D5 and V2 for the loss of one zone. operations.md says "No zone holds more of a group than it must".

**Cause:** `moves_to_take_back` fills the place of a destination that it gives up with one of the voters that were to leave, and chooses by (up, not a dead end, id). It takes no account of zones. When a group is replacing two members at once and neither newcomer is a voter yet,
it may so keep the voter whose successor is still coming, and let the other go. The next plan sees the fault, but `next_moves` leaves a moving group alone, so the wrong move is carried out first. A destination that fills up is taken back in the same way.

**Fix:** Among the running voters, the one stays whose zone has the fewest members in the new placement.

**Test:** `TakeBack.KeepsTheVoterOfTheZoneThatLosesItsNewcomer`. The tester's case passes on real nodes.

**Cost:** None.
