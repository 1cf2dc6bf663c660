# No row of a table expired while its alteration waited for one partition

**Status:** Fixed.

**Found by:** the `operator` tester, at d7bdfce.

**How it showed:** A column was added while one partition had no leader. Rows no longer expired in the partitions that served.

**Cause:** `Retention::expire` skipped a table whose job had a new version, and a job ends only when every partition has it.

**Fix:** Expiry goes on under the job's version, by the longer of the two retentions.

**Test:** `Expiry.GoesOnBesideAnAlterationThatWaitsForOnePartition`, and `tests/writes/test_expiry_during_an_alteration.py`.

**Cost:** None.
