# After a restart, long-removed nodes held up revocations and declare-lost

**Status:** Fixed.

**Found by:** the `members` tester, at b4b186c.

**How it showed:** For 45 s after a node started, it named nodes that had left long before as possible holders of a lease.

**Cause:** A node dates each version from when its process first saw it.

**Fix:** The catalog's leader clears a dismissal once it has outlasted the lease.

**Test:** `Leases.ANodeThatLeftLongAgoHoldsUpNothingAfterARestart`.

**Cost:** One more version of the catalog for each dismissal.
