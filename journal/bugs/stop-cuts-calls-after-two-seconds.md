# `SIGTERM` cuts running calls after two seconds

**Status:** Fixed

**Found by:** the `record` tester, at c1e4fcb.

**How it showed:** A node that was told to stop closed the connection of a call of four seconds without an answer, though the manual gives it 20.

**Cause:** The stop waited at most two seconds for the node to be idle, and did not look at writes at all.

**Fix:** The node counts the requests that it has taken (`node/door.h`), and answers those from before the signal, for up to 17 s. The two seconds follow. Later requests do not prolong the stop.

**Test:** `test_a_node_that_is_told_to_stop_answers_its_calls`.

**Cost:** A stop takes as long as its slowest open request. Each request has one more allocation, which was not measured.
