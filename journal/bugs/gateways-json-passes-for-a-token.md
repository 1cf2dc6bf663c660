# `token create` and `table show` took a gateway's JSON for a node's

**Status:** Fixed

**Found by:** the loading fix tester, in the fix of commands that believed a proxy

**How it showed:** On `200 {"login":"needed"}`, `token create` printed an empty token and exited with 0.

**Cause:** They demanded no field of the answer.

**Fix:** Every command that reads an answer through `request_json` names a field that it must have. A change is answered with
`{}`, so a node's JSON now has the header `Tallyhost-Api`, without which the commands and the Python client take no change for made. A
field in the body would have been refused by the clients of 0.3.0.

**Test:** `tests/clients/test_clients_under_faults.py`, `test_only_a_nodes_answer_is_a_success` and `test_a_gateways_empty_object_is_no_success`;
`test_no_change_passes_on_a_gateways_own_answer` in `tests/clients/test_what_clients_believe.py`.

**Cost:** A new client reports an error for a change that an older node has made. The command's message says so. `drain` has done that since 0.3.0, for nodes that name no catalog version.
