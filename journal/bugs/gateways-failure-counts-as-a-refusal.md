# The clients took a gateway's own 500 or 52x for a final refusal

**Status:** Fixed.

**Found by:** reading the code, at d7bdfce.

**How it showed:** The Python client raised `Refused` without a key, and a command ended, though the node may have made the write. Sent again under a new key, it applied twice.

**Cause:** Of the answers that do not say whether to retry, only 502, 503 and 504 were taken to leave the outcome open.

**Fix:** So does every 5xx but 501 and 505. A node's own refusal always has the field `retryable`, which still decides.

**Test:** `tests/clients/test_failing_gateways.py`.

**Cost:** A gateway that always fails is tried until the client's patience ends.
