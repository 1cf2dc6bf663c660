# An interrupted `cluster up` leaves nodes that `down` does not stop

**Status:** Fixed

**Found by:** the `usage` tester, at b4b186c

**How it showed:** In 3 of 30 tries, nodes ran on.

**Cause:** Their processes were recorded only after the last had started.

**Fix:** A first signal waits until they are recorded.

**Test:** `tests/disks/test_copied_folders.py`, `test_an_interrupted_start_records_every_node_that_it_started`

**Cost:** None.
