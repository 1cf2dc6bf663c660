# A restore into another number of partitions loses rows when it is run again

**Status:** Fixed in 0.10.0.

**Found by:** the tester of the operator's tools.

**How it showed:** An archive of 40,000 rows was restored into half the partitions. The command was killed and run again, and ended with status 0 and 39,988 rows, in 3 trials of 6.

**Cause:** A later run skips steps by their numbers, but two runs cut different steps. The old partitions were replayed on four threads with dictionaries in common, so a race decided which strings got a code, and by that where blocks ended.

**Fix:** Each old partition has its own dictionaries. And the restore's id ends in a digest of all its steps, so a run with other steps, for whatever cause, is refused in place of going on.

**Test:** `test_runs_that_are_cut_short_lose_no_row`.

**Cost:** The command cuts the steps twice, once for the digest. That was not timed.

**What failed:** Nothing.
