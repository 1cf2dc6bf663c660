# An old copy of an only node is served without a reboot if it lies at another path

**Status:** Fixed

**Found by:** the consensus fix tester.

**How it showed:** With `--data-dir` at a copy from before the cluster grew, and no seeds, a read lacked an acknowledged row.

**Cause:** Boot memory belongs to a path. A start on another path deleted the node's earlier memory, with its note of where the catalog was.

**Until 0.6.0:** The note moves to the new memory.

**Fix:** That note was still lost if the earlier folder had been deleted and another node of the machine started first. It is deleted. The copy must be adopted at its new path, and then [waits for the operator](../waiting-for-the-operator.md).

**Test:** `test_an_old_copy_at_another_path_waits_for_the_later_nodes`, with and without boot memory.

**Cost:** None.
