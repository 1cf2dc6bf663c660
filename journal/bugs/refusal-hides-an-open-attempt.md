# The Python client reports a stored write as refused if a gateway turns its repeat away

**Status:** Fixed in part

**Found by:** the author tester, at d0bcc98. The client of 0.4.0 has the same code. It is what 900e5c3 leaves of gateways-failure-counts-as-a-refusal.md.

**How it showed:** A gateway passes an insert on, the node stores it, and the gateway answers `502`. It then answers the repeat with its own `404`, as one does that has just lost its last backend, or with `403`. The client raises `Refused`, without the key or the rows, though the row is stored.
A program that sends it again later has a new key, so a table without a key gets the rows twice, and a replace or delete applies again over later changes. If the gateway answers the repeat with `503`, the client raises `Unknown`, as it should.

**Cause:** `_until_final` forgets that an earlier attempt's outcome was open, and `_is_final` raises for any later `4xx`, even one without `retryable`, which cannot be a node's. From reading, a node's own `401` after a token's rotation does the same, and `Client::send_retrying` of the commands then leaves out its "may yet apply".

**Fix:** If a keyed request's repeat gets a refusal that is not a node's, the Python client raises `Unknown`. A node's own `401` for a repeat, and the wording of the commands, are unchanged; no fix of those was attempted.

**Test:** `test_a_write_that_was_made_is_not_reported_as_refused` in `tests/test_refusal_after_an_open_attempt.py`. The case `503` is its control.

**Cost:** A gateway's refusal is `Unknown` too if the attempt before it never connected.
