# Small writes outrun an archive, and leave times that cannot be restored

**Status:** Open.

**Found by:** the review of the known faults. It is what [the fix for loads](load-outruns-the-archive.md) left.

**How it showed:** Entries under 2 KiB that keep coming faster than the archive takes them end in a gap. The cluster has all rows, and the next base has them too.

**Cause:** Only large entries give way. The log that is kept for the archive is bounded by the disk, by 8 GiB, and by the memory that its entries take, which small ones meet first.

**Fix:** None.

**Test:** `ReadLogs.SmallWritesStillLeaveAGap` expects the gap.

**What failed:** Weighed, not built. If small writes gave way too, a slow bucket would refuse live payments, to keep times restorable that the cluster still has. The fix to try is to let the archive read from the log's segments without an index in memory, which would leave only the bound of the disk.
