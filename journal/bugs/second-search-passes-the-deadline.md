# A right list of two tables with a large `cpu_ms` always got `504`

**Status:** Fixed.

**Found by:** the tester of the trial's fixes, at 96f660c. 2428a64 caused it, and no release has it.

**How it showed:** A stage that needs 1 ms a partition took 31 ms on 0.5.0, and missed every deadline of 800 ms.

**Cause:** The second search ran hundreds of tiny partitions, for up to a fifth of `cpu_ms`.

**Fix:** [That change](../join-trial.md#an-attempt-to-tell-ties-from-joins) was undone.

**Test:** None was kept, as the search is gone.

**Cost:** The bugs that it had fixed are open again.
