# A file that followed a shorter retention is refused when it is sent again

**Status:** Fixed in 0.7.0 by [sources](../sources.md), and tested in `tests/loading/test_bodies.py`. The rest of this page is from before that.

**Found by:** the tester of the fixes to rescues and restores, at a4a0f8e. [The hold on all expiry](backfill-is-lost-by-the-steps-of-a-restore.md) caused it.

**How it showed:** A retention had erased one file, and another with the same first row was loaded. After a restore it gets `409 same_start` until `accept-time`.

**Cause:** Claims expire with their rows, and no row expires before `accept-time`.

**Fix:** None was tried. The hold stays, since the bug that it ended lost rows in silence. That fix had added `accept-time` to the one test of this sequence, which hid the cost.

**Test:** `tests/test_claims_under_held_expiry.py`, whose case `True` is expected to fail.

**Cost:** None.
