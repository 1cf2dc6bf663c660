# A shared Python client returns another call's answer

**Status:** Fixed

**Found by:** the `usage` tester, at b4b186c

**How it showed:** Up to 82 of 200 calls after a fork, and 48 of 2,000 in four threads.

**Cause:** All used one connection.

**Fix:** A request takes a connection out of a list, in which each has its process, and puts it back only after a whole answer.

**Test:** `tests/clients/test_clients_under_faults.py`, `test_a_python_client_may_be_shared_by_threads_and_forks`

**Cost:** None.
