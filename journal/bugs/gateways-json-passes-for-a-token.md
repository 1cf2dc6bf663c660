# `token create` and `table show` took a gateway's JSON for a node's

**Status:** Fixed in part

**Found by:** the loading fix tester, in the fix of commands that believed a proxy

**How it showed:** On `200 {"login":"needed"}`, `token create` printed an empty token and exited with 0.

**Cause:** They demanded no field of the answer.

**Fix:** Every command that reads an answer through `request_json` names a field that it must have. A gateway's `200 {}` still passes for a
change, as that is just what a node answers.

**Test:** `tests/test_clients_under_faults.py`, `test_only_a_nodes_answer_is_a_success`. `test_a_gateways_empty_object_is_no_success` is
expected to fail.

**Cost:** None.
