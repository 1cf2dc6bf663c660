# A promotion took the standby's own stall for the primary's death

**Status:** Fixed

**Found by:** the tester of the fixes of the standby.

**How it showed:** While a promotion waited for a running primary, the standby was paused or lost its uplink for 16 s. It was then promoted at once, and both took writes.

**Cause:** Silence was the time since the last sign of life, whether or not anyone had looked.

**Fix:** Silence is added up over the readings that succeed, and the time between two counts for 3 s at most.

**Test:** `Silence.*` in `src/archive/standby/promotion_test.cc`.

**Cost:** On a link whose readings take over 3 s, a failover needs five of them.

**What failed:** Nothing.
