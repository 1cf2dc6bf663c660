# A burst of reads of one result took nodes past `memory`

**Status:** Fixed

**Found by:** the `record` tester, at c1e4fcb.

**How it showed:** 900 clients that fetched an answer of 1 MiB took nodes of 512 MiB to 836 MiB.

**Cause:** Nothing bounded the reads by id, and each held a copy of the body at the group's leader and at its own node.

**Fix:** A node has two reads out in each result group, and the others wait in line until their deadlines.

**Test:** `tests/overload/test_result_reads.py`.

**Cost:** One node reads at most two results of a group in each round trip and fence. It was not measured. A leader can still hold two bodies for each node that asks it, and replays under a key are bounded by admission alone.
