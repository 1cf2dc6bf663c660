# A rebuilt node could lead before it was ready

**Status:** Fixed.

**Found by:** reading the code.

**How it showed:** No test reproduces it. By the code, a node with a new disk could take leaderships while it still called itself not ready.

**Cause:** Two conditions said that a node had caught up. The one for leading did not wait for its services to be loaded and stored, or for groups
that were moving away from it.

**Fix:** `Steward::has_caught_up` decides both.

**Test:** None fails without the fix.

**Cost:** A rebuilt node may take its leaderships later. That was not measured.
