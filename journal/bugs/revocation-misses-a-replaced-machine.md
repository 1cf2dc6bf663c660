# A replaced machine honoured a token after its revocation's 200

**Status:** Fixed.

**Found by:** the `control` tester, at b4b186c.

**How it showed:** A paused machine whose id a successor had taken ran on, and stored writes with a revoked token.

**Cause:** Leases and "has heard" went by the node's id, so the successor answered for its predecessor.

**Fix:** Only the disk and address on record hold a lease or count as having heard. The catalog notes when either was replaced,
and revocations wait until the predecessor's lease must have ended.

**Test:** `Leases.ARevocationWaitsOutTheProcessThatANewDiskHasReplaced`.

**Cost:** For 45 s after a node comes back on a new disk or address, a revocation gets `503` until then. Two processes with the
same disk image and the same address look alike to the catalog; the one that does not answer at the address stops within 10 s of
running.
