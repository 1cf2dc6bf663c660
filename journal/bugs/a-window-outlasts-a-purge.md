# A kept window could hold erased values after a purge

**Status:** Fixed. It was in no release.

**Found by:** a reviewer, by reading.

**How it showed:** A subrequest that was fenced before a delete, and ran after the purge, left a window with the erased key in memory for three to ten minutes. No later call could get it, and no file had it.

**Cause:** A purge refused only the windows of subrequests that had already begun to read.

**Fix:** No subrequest keeps a window, or starts a trail, if it reached the host before the last purge. A later plan of a call reads pinned versions, so it counts as `longest_deadline` older.

**Test:** `SumRunner.AnOrderFromBeforeAPurgeLeavesNoWindow`.

**Cost:** For a minute after a purge, the later plans of calls are read from stored sums.
