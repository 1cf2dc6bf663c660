# The test of a fork beside one sound node failed in about one run of 15 on a busy machine

**Status:** Fixed in the test.

**Found by:** the full test run.

**How it showed:** A read gave no row where the test wanted the row or a refusal. Release 0.9.0 did so too.

**Cause:** The test wrote a row, and then killed nodes 1 and 3. Nothing made sure that node 2, its one sound node, had the row. With a false `vouch` on node 1, no disk then had it. That is by reading, and by the change's effect.

**Fix:** Node 3 is killed before the write, which so needs node 2. The assertions are the same.

**Test:** `test_a_fork_stops_serving_once_a_sound_node_reaches_it[1]`, which then passed 60 times of 60 beside a full test run.

**Cost:** None.

**What failed:** Nothing.
