# The clients repeat a `HEAD` call whose function has failed

**Status:** Fixed

**Found by:** the author tester, at d0bcc98. The fix 900e5c3 caused it: the client of 0.4.0 raises `Refused` at once. It is small.

**How it showed:** A `GET` route ends in `fail()`, or gets `wrong_join`. `client.call(route, method="HEAD")` runs the call again and again for its whole patience, 60 s by default, and then raises `Unknown`. With `GET` it raises `Refused` at once. `tallyhost call --method HEAD` tries five times.

**Cause:** The fix assumes that a node's refusal always says whether to retry. That is in the body, which an answer to `HEAD` lacks, so the node's `500` counts as a gateway's.

**Fix:** Both clients take a `500` for final if it announces a body of the type `application/problem+json` and has none, which happens only after `HEAD`.

**Test:** `test_a_failed_function_is_final_for_any_method` in `tests/clients/test_head_calls.py`. `GET` is its control. `test_the_command_does_not_repeat_a_failed_head_call` is beside it.

**Cost:** None.
