# The job for rotated logs takes a new log for a copy of a short old one

**Status:** Open

**Found by:** the files tester, at e132d73b.

**How it showed:** A quiet day's log had one row. Two rotations later a log opened with an equal row, which was dropped with status 0.

**Cause:** A file that was found to be rotated may still be a copy of any earlier source of its name but the last.

**Fix:** None has been tried.

**Test:** None yet.
