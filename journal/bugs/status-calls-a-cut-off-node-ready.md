# `status` called a node `ready` whose `/readyz` failed

**Status:** Fixed

**Found by:** reading, at c1e4fcb

**How it showed:** A node without a lease on its tokens refused requests, and its line in `status` said `ready`. Only the problems below named it.

**Cause:** The line did not look at `in_touch`.

**Fix:** It says `cut off`, and `cluster up` waits for that to end. During a restore the two still differ, as the manual now says.

**Test:** `test_status_does_not_call_a_node_ready_that_is_out_of_touch` in `tests/clients/test_what_clients_believe.py`

**Cost:** None.
