# A cut-off node can be made to give up two nodes that others still hear

**Status:** Fixed

**Found by:** the rescue fix tester, in the new rescue from one disk.

**How it showed:** By an operator's mistake, `declare-lost 2 3` went through a node that was cut off from both. It succeeded although a gateway heard them, and rows that they had acknowledged were lost.

**Cause:** Whether a named node runs was judged only by the links of the node that was asked, and of the survivor.

**Fix:** The node that is asked looks for the named nodes through every other node, and refuses with `node_running` if any finds one.
A named node may also return later, so the rescue has the same rule. Its questions name those whom it would give up. A node that gets one calls them, and answers only once they have been silent for 3 s.
If it hears one, it tells the asker, which then counts that node as heard. A rescue awaits every node's answer, so it gives up nobody that any node hears.

**Test:** `test_nodes_that_the_gateways_hear_are_not_declared_lost`, `Rescue.IsRefusedForNodesThatOnlyOthersHear`, and for the later return `Rescue.WaitsWhileOthersHearTheNodesThatWereDeclaredLost`.

**Cost:** A declaration takes up to 1.2 s longer if some other node is silent. Every node calls the lost disks for 9 s after a start and after each declaration. A rescue that begins later than that waits 3 s more. A question has one more field, and there is a new message.
