# The Python client's `deploy` waited three minutes for a frozen node

**Status:** Fixed.

**Found by:** the connectors tester, at eff5589.

**How it showed:** With one node of three paused, `deploy` blocked for three times its patience, asked no other node, and raised `Unknown`.

**Cause:** [The fix for writes](python-stays-with-a-frozen-node.md) knew a request by the writes' timeout, and a deploy has another.

**Fix:** A deploy's first attempt gets half of the patience too.

**Test:** `test_a_deploy_moves_on_from_a_frozen_node` in `tests/clients/test_python_frozen_node.py`.

**Cost:** A deploy that is slower than that is sent a second time, under its key.
