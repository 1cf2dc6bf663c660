# The token for Prometheus gave the admin's first token

**Status:** Fixed

**Found by:** the operator tester, before the release of 0.8.0.

**How it showed:** The manual said to give Prometheus the formation token. Two hashes of it and of the `Tallyhost-Cluster` header of a scrape gave the admin's first token.

**Cause:** The [fix for revoked tokens that read the status](revoked-token-reads-the-status.md) used the formation token for the state and the metrics, though the first token follows from that one.

**Fix:** A monitoring token is derived from the secret under another label. It opens only those two paths, and is what the manual gives and `status --secret-file` sends.
The formation token and the first token are derived as in 0.7.0, so `cluster init` works across the releases. The first token thus still follows from the secret itself, and the manual now says to rotate it.

**Test:** `test_the_token_for_prometheus_opens_only_the_state`, which takes the label from the manual.

**Cost:** None. Nodes of 0.7.0 show their state to neither token.
