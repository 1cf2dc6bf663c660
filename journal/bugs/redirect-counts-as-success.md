# Commands take a redirect for success

**Status:** Fixed

**Found by:** the `loading` tester, at b4b186c

**How it showed:** `token revoke` printed "Revoked" on a `308`, and the token still worked.

**Cause:** Any status below 400 passed, and the body was not looked at.

**Fix:** A success is a `2xx` with a JSON object, and that of a change has no field but `unheard`. The Python client does the same, and a
call's success must name its artifact.

**Test:** `tests/clients/test_clients_under_faults.py`, `test_only_a_nodes_answer_is_a_success`

**Cost:** Another server that answers exactly `{}` still passes. A header of our own would end that, but gateways may drop it.
