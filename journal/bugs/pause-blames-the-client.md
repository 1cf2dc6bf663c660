# A node that paused during an upload answered `408`

**Status:** Fixed.

**Found by:** the `clients` tester, at b4b186c.

**How it showed:** A pause of 10 s gave `408 slow_client`.

**Cause:** The node counted its own pause against the client's rate.

**Fix:** A period in which the node was held up is not judged.

**Test:** `tests/overload/test_request_bounds.py`, `test_a_node_does_not_blame_an_upload_for_its_own_pause`.

**Cost:** None.
