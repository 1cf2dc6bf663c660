# The rescue from a copy from when the cluster had two nodes is refused, and then times out

**Status:** Fixed. The wait itself is right, and stays.

**Found by:** the fixer of the rescues, on an earlier lead.

**How it showed:** A cluster had grown from two nodes to three, and only a copy of node 1 from before that was left. With the others down, `declare-lost 2 3` said "there is no node 3", and `declare-lost 2` timed out.
With both started on empty folders, as the manual says, `declare-lost 2` succeeded. So it did beside node 3's true disk, with every row.

**Cause:** The copy has never heard of node 3, but waits for it as a seed. It must, since that node may hold a later history. The word that node 3 is lost cannot end the wait, as nothing on the copy tells which seed that is. Neither refusal said what to do.

**Fix:** The refusal says to start the unknown node on an empty folder and to leave it out of the command, and "A lost majority" has a row for such a copy.

**Test:** `Rescue.FromACopyOfOneOfTwoNodesEndsOnceTheLaterNodeRunsEmpty`.

**Cost:** None.

**What failed:** On paper, ignoring unknown ids, or excusing one silent seed for each. A mistyped id would then let the copy go on beside a later history.
