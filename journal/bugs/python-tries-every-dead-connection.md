# The Python client spent its patience on connections that the node had closed

**Status:** Fixed.

**Found by:** the `clients` tester, at d7bdfce.

**How it showed:** After a burst from 64 threads and a quiet spell, a write to a healthy node ended in `Unknown`.

**Cause:** Each dead idle connection cost an attempt and a longer pause.

**Fix:** A connection that fails closes all idle ones.

**Test:** `tests/clients/test_python_dead_connections.py`.

**Cost:** Sound idle connections are made anew after a failure.
