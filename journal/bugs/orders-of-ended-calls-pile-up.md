# Hosts went on with the orders of calls that had ended

**Status:** Fixed

**Found by:** the `record` tester, at c1e4fcb.

**How it showed:** One client sent calls that failed at once on one host and took 0.1 s on the others. After 1,000, valid calls of that route got no answer within 10 s.

**Cause:** A coordinator cancelled an order only in its own table, and the door gave the call's place back, so nothing bounded that work but the deadline.

**Fix:** The next wave withdraws the order, also through a relay. A host starts no further instance for it.

**Test:** `tests/calls/test_ended_calls.py`. No test shows the withdrawal through a relay by itself.

**Cost:** A host keeps a flag for each open order, which was not timed, and a wave has a new field. An instance that was running [still ran to its end](withdrawn-function-runs-on.md).

**What failed:** The test counts how much work is done before each withdrawal arrives. Beside ten other clusters and a build it once counted 8,290 rows, against its bound of 7,500. It now runs with the serial tests.
