# Whoever had an old secret could derive the admin's first token

**Status:** Fixed for clusters that are formed at level 4.

**Found by:** the review of the known issues.

**How it showed:** The token was a hash of the nodes' secret and the cluster's id, and stayed valid after a change of the secret.

**Cause:** It is derived, so that a repeated `cluster init` can give it again.

**Fix:** From level 4 it also derives from a random salt, which the catalog keeps and no request but a backup shows.

**Test:** `test_the_nodes_secret_gives_the_first_token_only_until_the_cluster_is_in_use`.

**Cost:** A field of the catalog.

**What failed:** To end the token with its secret, as proposed, would lock out a cluster whose only admin has it. So a token that an earlier release made must still be rotated by hand. Nodes still hold one secret, so the monitoring token ends only when all of them restart.
