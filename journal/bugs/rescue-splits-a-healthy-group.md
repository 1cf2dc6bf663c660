# The rescue of the catalog gave a healthy partition a second leader

**Status:** Fixed

**Found by:** the catalog fix tester, in the fix of [the frozen catalog](catalog-frozen-after-a-rescue.md)

**How it showed:** A partition had moved while the catalog's surviving replica was down. After the rescue, that node's left-over replica elected itself
beside the real group. Reads missed rows, and 45 of 114 acknowledged writes were lost. A drained node came back as absent.

**Cause:** The reconciled catalog kept the survivor's old nodes and placement, and so named the left-over replica again.

**Fix:** It takes the later copy's new nodes, new disks, drains and placement, for all groups but the catalog's own. Each group that differs counts
as moving until its leader confirms its place. The rescue still rests on the catalog, so some running node must have the later copy.

**Test:** `Reconcile.*`. The tester's script passed on six clusters of six.

**Cost:** If a node with such a copy returns only after groups have moved again, they may move once more.
