# The Python client drops its URL's path, and misjudges a gateway's answers

**Status:** Fixed

**Found by:** the `clients` tester and the `outside` tester, at b4b186c

**How it showed:** Requests went to the root, a foreign `503` raised `KeyError`, `429` was final, and an answer that was cut in its head was
an empty `200`.

**Cause:** It took every answer for a node's, and the end of a connection for the end of an answer.

**Fix:** It uses the path, judges an answer without `retryable` by its status, and counts one without a length or chunks as none.

**Test:** `tests/clients/test_clients_under_faults.py`, `test_python_behind_a_gateway`

**Cost:** None.
