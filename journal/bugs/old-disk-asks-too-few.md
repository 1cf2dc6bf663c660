# A replica on an old disk asks only the members that the disk remembers

**Status:** Fixed

**Found by:** the `consensus` tester, at b4b186c.

**How it showed:** A copy from when the cluster had one node elected itself. A copy from before two `declare-lost` ended its doubt without any answer. A replica that had returned to a group told an old disk nothing of where the group had gone. Each lost acknowledged writes.

**Cause:** Doubt learned whom to ask from the disk that it distrusts.

**Fix:** Rules 3 and 6 of [the design](../doubt-and-swaps.md): it also awaits the holders in a catalog that other nodes have confirmed, and a replica keeps the configuration that removed it.

**Test:** `OldCopies.*`, `Schedules.AReplicaThatReturnsToAGroupStillTellsAnOldDiskWhereTheGroupWent` and `tests/rescues/test_old_and_lost_disks.py`.

**Cost:** Replica records have format 3. After a reboot, the only node of a cluster waits for its seeds. A reboot takes a round trip more; not measured.

**What failed:** The first form fetched catalogs before the node had one, so that a founder could miss its genesis. `Formation.RivalsMakeOneCluster` caught it.
