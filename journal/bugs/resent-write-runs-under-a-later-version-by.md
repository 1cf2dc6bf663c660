# A write that was sent again after a restore ran under a later `version_by`, or later columns

**Status:** Fixed.

**Found by:** the tables tester, at c1e4fcb.

**How it showed:** During a backup came a replace, and then a `PUT` that set or removed `version_by`. Sent again, the replace was stale where it had
applied, or overwrote a newer row. After a column was added during the backup, an insert that had ignored it got `409`.

**Cause:** The backup saved the catalog of its end.

**Fix:** It saves the catalog [of its start](../backup-holds.md). A backup that 0.3.0 made still has the later one.

**Test:** `test_a_write_is_sent_again_under_the_version_by_of_its_time` and `test_a_write_is_sent_again_under_the_columns_of_its_time`.

**Cost:** See that entry.

**Since:** Tests named here were removed in ea997dd1, when [the archive](../archive.md) replaced sending writes again, and `tests/archive/` and `tests/backups/` test restores.
