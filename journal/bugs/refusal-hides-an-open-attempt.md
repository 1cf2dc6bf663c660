# The Python client reports a stored write as refused if a gateway turns its repeat away

**Status:** Fixed

**Found by:** the author tester, at d0bcc98. The client of 0.4.0 has the same code. It is what 900e5c3 leaves of gateways-failure-counts-as-a-refusal.md.

**How it showed:** A gateway passes an insert on, the node stores it, and the gateway answers `502`. It then answers the repeat with its own `404`, as one does that has just lost its last backend, or with `403`. The client raises `Refused`, without the key or the rows, though the row is stored.
A program that sends it again later has a new key, so a table without a key gets the rows twice, and a replace or delete applies again over later changes. If the gateway answers the repeat with `503`, the client raises `Unknown`, as it should.

**Cause:** `_until_final` forgets that an earlier attempt's outcome was open, and `_is_final` raises for any later `4xx`, even one without `retryable`, which cannot be a node's. From reading, a node's own `401` after a token's rotation does the same, and `Client::send_retrying` of the commands then leaves out its "may yet apply".

**Fix:** A key is open once an attempt under it may have reached a node, which is once a connection stood. From then on only a refusal that settles the key is final: a node's verdict on what the request says, or on what is recorded under the key.
A gateway's answer, a `401`, a `403`, `path_changed` and a write's `500` do not. The Python client tries on after those and then raises `Unknown`. The commands end, and add that an earlier attempt may have applied.

**What failed:** The first fix counted attempts, and took any JSON with a `code` for a node's. See [what that left](repeat-is-still-reported-as-refused.md).

**Test:** `tests/clients/test_refusal_after_an_open_attempt.py`, which also shows that a node's `400`, `404` and `409` stay final, and that a dead node opens no key.

**Cost:** If a token is revoked between two attempts, the error comes only when the client's patience ends. A verdict is that of its moment: if the table is created or altered while an earlier attempt is still on its way, that attempt can pass, for up to 30 s after it arrived.
