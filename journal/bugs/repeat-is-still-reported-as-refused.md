# The Python client still reports a stored write as refused, and a refused `HEAD` call as open

**Status:** Fixed

**Found by:** the second tester of the SDK fixes, at 2bfea36. The first two cases are gaps in 41c7960, and d0bcc98 has them too. 41c7960 caused the third. 0.4.0 was not run.

**How it showed:** A gateway passes an insert on, the node stores it, and the gateway answers `502`, and from then on its own `404`.

1. The client now raises `Unknown`. The program resends with that error's key, as it should, and gets `Refused`, though the row is stored and this client holds the key as open. A program that takes that for the outcome sends the rows later under a new key.
2. If the gateway's body is `{"code": 404, "message": "no route"}`, the first `insert` raises `Refused` at once, without the key or the rows.
3. With one node down, a `HEAD` call that a healthy node refuses with `404` or `500` raises `Unknown` whenever the client tried the dead node first. `GET` raises `Refused`, and at d0bcc98 so does `HEAD` for the `404`. This is small.

**Cause:** `_until_final` takes "has no `code`" for "is not a node's". A gateway's JSON can have one, and an answer to `HEAD` has none. It also counts only the attempts of this request, and does not ask `_open_keys`.

**Fix:** [One rule](refusal-hides-an-open-attempt.md) decides all three. A node's refusal is known by `retryable`, `reason` and one of the documented codes together, and for `HEAD` by its content type. A request starts open if the client holds its key as open, or if it is given the `key` of an `Unknown`, which is a marked string.

**Test:** `tests/clients/test_refusals_of_repeats.py`.

**Cost:** None beyond that rule's. A new client that gets only the text of a key takes it for unused. Otherwise a wrong token would never be reported to a program that makes its own keys.
