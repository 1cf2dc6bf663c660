# The command and the Python client repeat a call that may have ended two nodes

**Status:** Fixed in 0.10.0.

**Found by:** the tester of the fixes of SQL.

**How it showed:** `tallyhost query` sent a statement again after `503 nodes_lost`, to a third node.

**Cause:** Both repeated every `503`.

**Fix:** Neither repeats that reason. The Python client raises `Unknown`.

**Test:** `test_no_client_repeats_a_call_that_may_have_ended_nodes`.

**Cost:** A call that outlasts two ordinary crashes is left to its caller.

**What failed:** Nothing.
