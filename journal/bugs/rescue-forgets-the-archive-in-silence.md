# A rescue forgot the archive in silence

**Status:** Fixed, as to the silence. The forgetting is part of what a rescue loses.

**Found by:** reading the code.

**How it showed:** A node was down during `archive start`, and the two other disks were lost. After `declare-lost`, nothing was archived, and nothing said so.

**Cause:** The start is an entry of the catalog, which only the lost disks had. Nothing that is left knows of it, not even the place, so no node can go on with it.

**Fix:** `declare-lost` says where the cluster now keeps its archive, or that it keeps none. `archive start` goes on in the old folder.

**Test:** `test_a_rescue_says_that_it_has_left_no_archive`.

**Cost:** One more line of output.
