# A kept window could outlive a purge

**Status:** Fixed.

**Found by:** a review of the kept windows.

**How it showed:** Only in a unit test. A window that an order held during a purge was put back, and its erased values could stay in memory for ten minutes.

**Cause:** `KeptWindows::clear` reaches only the windows that no order has taken.

**Fix:** `put` refuses a window whose trails have gone since the order found them.

**Test:** `ShelfPurge.RefusesAWindowThatAnOrderHeldMeanwhile`.

**Cost:** One search of the trails for each window.

**What failed:** It does not cover an order that was fenced before the delete and first looks for its window after the purge. That case was not tried.
