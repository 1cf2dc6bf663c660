# The Python client could not give the read of a stored result more time

**Status:** Fixed.

**Found by:** reading the code, at d7bdfce.

**How it showed:** `result()` and `receipt()` took no deadline, so each attempt had the node's default of 800 ms, whatever the call had needed.

**Cause:** The header was sent only for calls.

**Fix:** Both take `deadline_ms`.

**Test:** `test_a_stored_result_is_read_under_the_deadline_that_is_asked_for` in `tests/clients/test_failing_gateways.py`.

**Cost:** None.
