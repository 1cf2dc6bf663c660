# A wrong clock on the operator's machine lost writes at a restore

**Status:** Fixed.

**Found by:** the lifecycle tester, at eff5589.

**How it showed:** With the machine that ran `backup` five minutes ahead, `restore` printed a start that much too late, and the writes in between were neither in the backup nor sent again. With the one that ran `restore` eight days behind, rows expired at once though the command said that they would not.

**Cause:** The start of a backup and the end of the hold on expiry came from the command's clock alone.

**Fix:** The start is the earlier of the command's time and the node's when it was asked for the holds. The node counts the seven days from most nodes' time, if that is later.

**Test:** `tests/test_clock_of_the_operator.py`.

**Cost:** If most nodes' clocks are behind, the printed start is too early by as much. It is still too late if the command's clock and that node's are both ahead.
