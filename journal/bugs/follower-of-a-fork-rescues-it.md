# The advice after a grown fork lets its follower rescue it, and the sound catalog is lost

**Status:** Fixed

**Found by:** the tester of the consensus fixes, at 59971d5. It is a gap in the fix of `grown-fork-sets-sound-replicas-aside.md`; 0.4.0 loses the sound history even before the operator acts.

**How it showed:** In a cluster of three, node 1 ran on a copy from when it was alone, an emptied node 2 joined it, and the fork's catalog passed the sound one's version. Node 3 returned on its sound disk, and node 1 was set aside.
`status` named only node 1. The operator emptied it, as advised, and ran `declare-lost 1 2` through node 3. The fork's catalog then went on from node 2. A table that the sound cluster had acknowledged gave `404` through node 3, and node 3's replica of the catalog was set aside, with the advice to empty it.
Through node 1 the command is refused with "node 2 is running on its disk", and `declare-lost 1` has the same outcome. If both nodes are emptied, but one after the other, they pass the fork's catalog between them, and `declare-lost 1 2` through either can time out.
It is a race between the two rescues, which the fork won in about a third of the runs. It contradicts replication.md, by which a fork with fewer voters than the group "sets no sound replica aside" and its catalog is not taken.

**Cause:** Only the fork's leader gives way. Its follower is a voter in no sound configuration, so nothing sets it aside, and it keeps the fork's catalog. Once node 1 is declared lost, it has half of the fork's voters and goes on alone.
That gives the fork the term of a rescue and a catalog with a lost disk, which both `suggests_rescue` and `is_early_fork` take for the true history.

**Fix:** Any voter of a fork now gives way to a history with more voters, as only its leader did. It hears of that history in two ways. A voter that gives way passes the notice on to its fellows, and each judges it for itself.
A sound replica also shows its history to any smaller one that answers its inquiries, which reach a node's new disk too. So a follower that was away is found later. `status` names both nodes, and advises to stop all such nodes before any is started empty.
The sound catalog also came back when the two were emptied one after the other, with `declare-lost` through each of the three nodes, and when only node 1 was emptied.

A follower that meets neither a sound replica nor the notice before the sound voters are declared lost still goes on. That is a rescue on the operator's word, with the sound disk out of its reach.

**Test:** `FollowerOfAFork.*` and `test_the_follower_of_a_fork_does_not_rescue_it`.

**Cost:** Where a fork has outgrown the sound group, the sound followers that meet it are now set aside as their leader is. They keep their files.

**What failed:** On paper, setting a follower aside on its leader's word alone. One sound replica that was wrongly set aside would then take its whole group with it.
