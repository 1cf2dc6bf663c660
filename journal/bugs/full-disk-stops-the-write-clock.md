# On full disks the versions of deleted rows never expired

**Status:** Fixed.

**Found by:** the core tester.

**How it showed:** A cluster without a row took all of its disks, and refused writes for good.

**Cause:** `AgeWrites` could use the reserve only while a backup held the partition.

**Fix:** It always may. The versions of a dropped table still go only after `deleted_version_retention`.

**Test:** `DiskFills/Ageing.*` in `partition/write_ager_test.cc`.

**Cost:** A small entry for each `write_id_tick` may use the reserve.
