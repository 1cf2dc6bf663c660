# The job for rotated logs takes a new log for a copy of a short old one

**Status:** Fixed

**Found by:** the files tester, at e132d73b.

**How it showed:** A quiet day's log had one row. Two rotations later a log opened with an equal row, which was dropped with status 0.

**Cause:** A file that was found to be rotated may still be a copy of any earlier source of its name but the last.

**Fix:** Once a log has turned up under another name, the file that has taken its name is compared with no source that was first loaded under that name. Sources of other names still count.

**Test:** `test_logs_may_open_with_the_same_row`
