# A revoked token reads the status of a node that missed the revocation

**Status:** Open.

**Found by:** the known-issues tester, at 3032c238.

**How it showed:** It opened `/v1/cluster` and `/metrics`.

**Cause:** A node without a lease trusts its own catalog for those.

**Fix:** None has been tried.

**Test:** `tests/access/test_revocations_that_a_node_missed.py`.
