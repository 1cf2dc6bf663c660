# A failover during an outage reset the archive's lag

**Status:** Open. The warning and the metric are right, and the figure is not.

**Found by:** the archive tester, at 3032c238.

**How it showed:** `status` said that all was well.

**Cause:** A keeper that had read no head counted from its election.

**Fix:** Such a keeper warns as soon as it has a trouble, and its metric is infinite. The figure in the status still counts from the election.

**Test:** `tests/archive/test_archive_ownership.py`.

**Cost:** None.
