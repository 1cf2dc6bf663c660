# A failover during an outage reset the archive's lag

**Status:** Fixed

**Found by:** the archive tester, at 3032c238.

**How it showed:** `status` said that all was well.

**Cause:** A keeper that had read no head counted from its election.

**Fix:** Until a keeper has read a head with a whole base, the status has no figure and the metric is infinite. It warns as soon as it has a trouble, which a silent folder gives after five seconds.

**Test:** `tests/archive/test_archive_ownership.py`.

**Cost:** The metric is also infinite during the first base, and for a moment after each failover.
