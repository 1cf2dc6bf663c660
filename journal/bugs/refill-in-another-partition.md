# Rows that an update moved to another Delta partition are doubled when that is filled again

**Status:** Fixed. The fix of [loads after a compaction](compaction-stops-the-daily-load.md) caused it.

**Found by:** the tester of the Delta fixes.

**How it showed:** Between two loads, day 1 was updated to day 2, which was deleted and appended again. The table had 5 rows for 3.

**Cause:** `find_refilled` watched only the loaded file's partition.

**Fix:** A deletion in a new file's partition counts too, if a commit up to then changed rows in the loaded file's partition and added files outside it, or if the log no longer tells.

**Test:** `test_rows_are_not_doubled_in_the_partition_to_which_they_moved`.

**Cost:** A load reads the commits back to the last loaded file of each partition that has lost one. A change of several partitions at once may stop it although no row moved.
