# A host whose disk hangs goes on leading while nobody writes

**Status:** Fixed.

**Found by:** the core tester.

**How it showed:** Calls got `504 slow_partitions` until a write came.

**Cause:** The disk is judged only by syncs that are under way.

**Fix:** `DiskProbe` writes and syncs a small file if the node leads and its log has been idle for 5 s. A probe that takes 2 s counts as a stuck log.

**Test:** `Failover.ALeaderWhoseDiskHangsResignsThoughNobodyWrites`.

**Cost:** Two syncs in 5 s on an idle leader. Such a disk stops calls for up to 12 s.
