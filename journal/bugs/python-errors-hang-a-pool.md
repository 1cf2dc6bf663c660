# One refusal hangs a Python process pool

**Status:** Fixed

**Found by:** the `clients` tester, at b4b186c

**How it showed:** `Pool.map` neither returned nor raised.

**Cause:** The exceptions could not be unpickled.

**Fix:** They define `__reduce__`.

**Test:** `tests/clients/test_clients_under_faults.py`, `test_python_errors_cross_between_processes`

**Cost:** None.
