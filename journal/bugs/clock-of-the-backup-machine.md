# A wrong clock on the operator's machine lost writes at a restore

**Status:** Fixed in 0.7.0: [a backup is one cut, and an archive replaces sending again](../archive.md). The rest of this page is about 0.6.0.

**Found by:** the lifecycle tester, at eff5589.

**How it showed:** With the machine that ran `backup` five minutes ahead, `restore` printed a start that much too late, and the writes in between were neither in the backup nor sent again. With the one that ran `restore` eight days behind, rows expired at once though the command said that they would not.

**Cause:** The start of a backup and the end of the hold on expiry came from the command's clock alone.

**Fix:** The start is the earlier of the command's time and the node's when it was asked for the holds. A node that is behind most nodes, or over 30 s ahead of them, gives their time. The node counts the seven days from most nodes' time, if that is later.

**What failed:** The first fix took the node's own clock, so it missed a backup that runs on a node with a fast one. The backup fixer saw that by reading. Most nodes' time cannot serve always: it is as old as the last sweep,
and a start that is seconds too early [undoes writes in another way](first-moment-of-seconds.md). So a lead of under 30 s on both the command and its node remains, as does any lead on a node that has yet to hear of the others' time.

**Test:** `tests/test_clock_of_the_operator.py`, whose case of a slightly fast clock is expected to fail.

**Cost:** If most nodes' clocks are behind, the printed start is too early by as much.
