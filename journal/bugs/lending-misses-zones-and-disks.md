# No host can borrow a leader while a zone is away, and a host that waits for its disk lends none

**Status:** Fixed.

**Found by:** the tester of limits, at 13bb2623.

**How it showed:** With one zone of three cut off, a host that lost 70% of its core lent nothing, and 631 of 1,793 calls missed. The wait for a disk was found by reading.

**Cause:** A host borrowed only up to 1.5 times the mean share, which is just what it inherits from a lost zone. Orders that wait for a disk are parked, or run among the expensive ones, and lending looked at neither.

**Fix:** Partitions whose home is silent take no places. The age of the oldest parked cheap order counts as the host's wait, both for lending and for borrowing.

**Test:** `Lending.ASlowHostLendsWhileAZoneIsAway` and `Lending.AnIdleHostThatWaitsForItsDiskLends`. The second gives the lender its delay, so no test follows a real disk to a loan.

**Cost:** While a zone is away a host may lead two shares. Lending for a disk has not been measured on hosts whose files exceed their memory.
