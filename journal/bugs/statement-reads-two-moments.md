# One statement read one partition at two moments

**Status:** Fixed from level 4 on.

**Found by:** the tester of known issues and the SQL tester, at 13bb2623.

**How it showed:** Each write booked a debit and its credit under one key, and the sum of two subqueries was not 0. A join that names its written table once missed a row that was always there, in 520 of 1,801 answers. The rounds of a service did the same.

**Cause:** Each plan passed a fence of its own and read the version that it found. The planner makes two plans of one table by itself, to narrow a join.

**Fix:** [Hosts pin the versions](../one-version-for-a-call.md) that the first plan has read, and the coordinator checks their log indexes.

**Test:** `tests/calls/test_one_version.py`, `Pinned.*` in the simulator, `LaterVersions.*`, and the fault run's `one version`.

**Cost:** See that page. Until `upgrade finish`, plans read their own versions as before.

**What failed:** Comparing the indexes without a pin would need no level, and would refuse every such statement under steady writes.
