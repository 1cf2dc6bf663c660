# A cut-off node can be made to give up two nodes that others still hear

**Status:** Open

**Found by:** the rescue fix tester, in the new rescue from one disk.

**How it showed:** By an operator's mistake, `declare-lost 2 3` went through a node that was cut off from both. It succeeded although a gateway heard them, and rows that they had acknowledged were lost.

**Cause:** Whether a named node runs is judged only by the links of the node that is asked.

**Fix:** None was tried. Each node should refuse the word for a member that it has heard lately.

**Test:** `test_nodes_that_the_gateways_hear_are_not_declared_lost`, which is expected to fail.

**Cost:** None.
