# Commands stay with a node that is cut off, frozen or not trusted

**Status:** Fixed

**Found by:** the `clients` tester, at b4b186c

**How it showed:** Calls spent all attempts on a `504`, a deploy waited five minutes, one bad certificate stopped all clients, and one slow
handshake ended a load. `status` blamed the healthy nodes.

**Cause:** They moved on only after `503`, probed only before a request, and gave up 3 s after any failure to connect.

**Fix:** They move on after every passing refusal and past a bad certificate, probe during a silence, and give up early only on refused
connections, which a running load outlasts. `status` asks the other URLs if a node sees groups without a leader.

**Test:** `tests/clients/test_clients_under_faults.py`, `test_a_command_moves_on_after_a_passing_refusal`,
`test_a_deploy_leaves_a_node_that_freezes_under_it`, `test_one_bad_certificate_stops_no_client`,
`test_a_handshake_that_times_out_is_tried_again` and `test_status_prefers_a_node_that_is_not_cut_off`

**Cost:** A wrong authority is reported after 3 s.
