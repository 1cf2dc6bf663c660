# While token_lease differed between nodes, a revoked token still wrote

**Status:** Fixed.

**Found by:** the `fences` tester, at b4b186c.

**How it showed:** During a rolling change of the limit, a revocation got `200` while a node that was cut off still held a longer
lease.

**Cause:** Each node trusted its copy for its own limit, and waited for others by its own limit.

**Fix:** The term is in the catalog, and the leader keeps it at the least of the nodes' limits. A node uses the term of its own
copy, or its limit if that is less. After the term is shortened, revocations wait by the longer one until it has passed.

**Test:** `Leases.NoneOutlastsARevocationThoughTheLimitIsLowered` and `…IsRaised`.

**Cost:** A longer lease takes effect only once every running node has it.
