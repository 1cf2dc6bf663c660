# The nodes' secret gave the admin's token, and no line was logged

**Status:** Fixed.

**Found by:** the `guards` tester, at b4b186c.

**How it showed:** `POST /v1/cluster/init` on a cluster in use returned the live token.

**Cause:** A repeated formation gave it until it was revoked.

**Fix:** It is given only until the cluster has had a table, a service, another principal or a second token, and the request is audited. The
first token of a cluster that 0.2.0 or earlier formed follows from the secret itself, so only revoking it helps.

**Test:** `tests/access/test_disclosure.py`, `test_the_nodes_secret_gives_the_first_token_only_until_the_cluster_is_in_use`.

**Cost:** `init` no longer recovers a lost token of a cluster in use.
