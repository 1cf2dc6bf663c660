# A group that a rescue had left with half of its nodes or fewer was never repaired

**Status:** Fixed, as is the case of [a lost disk that boots](lost-disk-boots-and-stops-the-repair.md).

**Found by:** the record tester, at 96f660c.

**How it showed:** After `declare-lost` of one node of two, or two of three, groups served from one replica for good though other nodes had room, and `drain` of the lost nodes never ended. They were repaired if the lost ids came back on empty folders.

**Cause:** The planner starts no move for a group without a majority, and counted the lost nodes among its voters.

**Fix:** A node that is down, and whose disk was declared lost, no longer counts.

**Test:** `tests/rescues/test_repair_after_a_rescue.py`.

**Cost:** A move may be planned for a group whose lost disks were named in separate commands, which do not add up. It then waits for the group.
