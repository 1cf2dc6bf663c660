# The Python client waited for a frozen node beyond its patience

**Status:** Fixed.

**Found by:** the `clients` tester, at d7bdfce.

**How it showed:** With `patience_s=20` and one of three nodes paused, a write ended in `Unknown` after 35 s, and no other node was tried.

**Cause:** One attempt could outlast the whole patience.

**Fix:** If it could, and there is another URL, the first attempt gets half of the patience.

**Test:** `tests/clients/test_python_frozen_node.py`.

**Cost:** A write that is slower than that is sent a second time, under its key.
