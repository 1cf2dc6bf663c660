# A large `slicing_patience` made deploys fail as stalled

**Status:** Fixed

**Found by:** reading, at c1e4fcb.

**How it showed:** It was not run on real processes. A deploy is refused after `compile_timeout` and `catalog_change_deadline`, but waited for slices for all of `slicing_patience`.

**Cause:** The limits knew nothing of each other.

**Fix:** A deploy waits for at most half of `compile_timeout`, and a quarter of `unlisted_artifact_life`.

**Test:** `WarmNodes.NoPatienceForSlicesOutlastsTheTimeThatADeployHas`.

**Cost:** To have a deploy wait for over a minute, raise `compile_timeout` too.
