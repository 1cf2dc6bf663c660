# A revoked token reads the status of a node that missed the revocation

**Status:** Fixed

**Found by:** the known-issues tester, at 3032c238.

**How it showed:** It opened `/v1/cluster` and `/metrics`.

**Cause:** A node without a lease trusts its own catalog for those.

**Fix:** A node without a lease first gets the newest catalog from half of the nodes, as for `declare-lost`, and otherwise answers `503`. The token of the nodes' secret always opens both paths, and `status --secret-file` sends it. With `--dir`, `status` falls back to it by itself.

**Test:** `tests/access/test_revocations_that_a_node_missed.py`.

**Cost:** A node that has no lease and reaches fewer than half of the nodes shows no state or metrics to any principal's token. Scrapes fail then unless they use the secret's token, which sees no counts of rows.
