# A refused `drain` of several nodes drains some, if the first URL's node is cut off

**Status:** Fixed

**Found by:** the record tester, at 96f660c.

**How it showed:** Node 4 of five was cut off and drained. `drain 2 3` through it drained one of them before the cluster refused the other. No row is lost.

**Cause:** The command checks the whole list against that node's old catalog, and the cluster judges one node at a time.

**Until 0.6.0:** It had no fix. The cluster would have to judge the list in one change.

**Fix:** One change of the catalog names all the nodes. The command's own check is deleted.

**Test:** `tests/operations/test_drain_through_a_cut_off_node.py` and `Commands.ADrainOfSeveralNodesDrainsAllOrNone`.

**Cost:** None.
