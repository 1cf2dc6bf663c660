# A rescue forgot the archive in silence

**Status:** A limit. The silence is fixed. The forgetting is part of what a rescue loses, and `docs/operations.md` says so.

**Found by:** reading the code.

**How it showed:** A node was down during `archive start`, and the two other disks were lost. After `declare-lost`, nothing was archived, and nothing said so.

**Cause:** The start is an entry of the catalog, which only the lost disks had. Nothing that is left knows of it, not even the place, so no node can go on with it.

**Fix:** `declare-lost` says where the cluster now keeps its archive, or that it keeps none. `archive start` goes on in the old folder.

**Test:** `test_a_rescue_says_that_it_has_left_no_archive`. `test_an_archive_outlasts_a_rescue_from_before_its_start` is expected to fail.

**Cost:** One more line of output.

**What failed:** Only a start that waits for every replica of the catalog could prevent it. That was weighed and not built, as it refuses an archive just when a node is down.
