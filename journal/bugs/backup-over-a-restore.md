# A backup that began just before a restore ended well, with only some of the restored rows

**Status:** Fixed.

**Found by:** the operations tester, at b4b186c.

**How it showed:** With a head start of 10 to 50 ms, the backup had the restored table and 500 of its 4,000 rows.

**Cause:** The catalog of the end was not compared with that of the start.

**Fix:** The backup fails if the cluster has been restored meanwhile.

**Test:** `test_a_backup_fails_if_its_cluster_is_restored_meanwhile`.

**Cost:** None.
