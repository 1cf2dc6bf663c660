# The advice after a grown fork lets its follower rescue it, and the sound catalog is lost

**Status:** Open

**Found by:** the tester of the consensus fixes, at 59971d5. It is a gap in the fix of `grown-fork-sets-sound-replicas-aside.md`; 0.4.0 loses the sound history even before the operator acts.

**How it showed:** In a cluster of three, node 1 ran on a copy from when it was alone, an emptied node 2 joined it, and the fork's catalog passed the sound one's version. Node 3 returned on its sound disk, and node 1 was set aside.
`status` named only node 1. The operator emptied it, as advised, and ran `declare-lost 1 2` through node 3. The fork's catalog then went on from node 2. A table that the sound cluster had acknowledged gave `404` through node 3, and node 3's replica of the catalog was set aside, with the advice to empty it.
Through node 1 the command is refused with "node 2 is running on its disk", and `declare-lost 1` has the same outcome. If both nodes are emptied, but one after the other, they pass the fork's catalog between them, and `declare-lost 1 2` through either can time out.
It is a race between the two rescues, which the fork won in about a third of the runs. It contradicts replication.md, by which a fork with fewer voters than the group "sets no sound replica aside" and its catalog is not taken.

**Cause:** Only the fork's leader gives way. Its follower is a voter in no sound configuration, so nothing sets it aside, and it keeps the fork's catalog. Once node 1 is declared lost, it has half of the fork's voters and goes on alone.
That gives the fork the term of a rescue and a catalog with a lost disk, which both `suggests_rescue` and `is_early_fork` take for the true history.

**Fix:** None was attempted. A leader that sets itself aside as a fork could pass the notice on to those of its voters that the other history lacks, and they could set themselves aside too. At least, `status` should name all voters of a set-aside replica that the catalog has not admitted, and advise to stop them all before any is started empty.

**Test:** `test_the_follower_of_a_fork_does_not_rescue_it[named]` is expected to fail.

**Cost:** None.
