# A refused `drain` of several nodes drains some, if the first URL's node is cut off

**Status:** Open.

**Found by:** the record tester, at 96f660c.

**How it showed:** Node 4 of five was cut off and drained. `drain 2 3` through it drained one of them before the cluster refused the other. No row is lost.

**Cause:** The command checks the whole list against that node's old catalog, and the cluster judges one node at a time.

**Fix:** None was tried. The cluster would have to judge the list in one change.

**Test:** `tests/test_drain_through_a_cut_off_node.py`, whose case `cut_off` is expected to fail.

**Cost:** None.
