# A replica with another history is overwritten in silence once the leader's log is cut past the fork

**Status:** Fixed

**Found by:** the design of [doubt and swaps](../doubt-and-swaps.md).

**How it showed:** A node ran alone on a copy from when it was the only node, with no other seed, and acknowledged a write. It was then restarted among the others, whose logs had been cut since. It took their copy, and `status` named nothing.

**Cause:** A fork was recognised by the terms of entries that both sides still have, or by a running node's memory that it led alone. Neither was left.

**Fix:** Only an only voter can fork a group without another's vote. So each election of an only voter adds a *reign*, an index and a random number, to the membership, which checkpoints keep.
A leader sends its reigns until a follower has acknowledged something, and snapshots and notices of removal carry them too. A replica whose last reign is another is set aside, whatever the terms, and also after a reboot.

**Test:** `test_a_fork_is_set_aside_after_a_restart_though_the_log_is_cut`, with and without a reboot, and `Fork.*`.

**Cost:** Replica records have format 4. A membership keeps 16 reigns, about 200 bytes, and none if the group never had a single voter. A copy of an only node that is more than 15 of its starts older than the cluster's growth cannot be compared, and is set aside though it may be sound.
A fork that an earlier release made has no reign, and is seen only by its terms, as before.

**What failed:** On paper, storing that the replica has led alone. A sound old copy has that mark too, and would be set aside where it now catches up.
