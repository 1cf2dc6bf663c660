# A load outruns the archive, and leaves times that cannot be restored

**Status:** Fixed

**Found by:** the review of the known faults.

**How it showed:** Beyond 8 GiB of a node's log, the archive got a gap.

**Cause:** No write gave way to it.

**Fix:** While an archive that is at work holds back over half of what the log may keep for it, the leader refuses entries of 2 KiB or more as overloaded.

**Test:** `ReadLogs.LargeWritesGiveWayBeforeTheArchiveGetsAGap`.

**Cost:** Large writes then go at the archive's pace. [Smaller entries](small-writes-outrun-the-archive.md) came later.

**What failed:** Nothing.
