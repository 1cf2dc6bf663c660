# On a tmpfs or an overlay, every read of stored sums counts as a miss

**Status:** Fixed.

**Found by:** the tester of limits, at 13bb2623.

**How it showed:** With the data in `/dev/shm`, each cheap subrequest was parked four times and then ran as expensive work. Beside three long scans, 12 of 29 cheap calls missed.

**Cause:** `preadv2(RWF_NOWAIT)` gives `EOPNOTSUPP` there, and any failure was taken for a page that is not cached.

**Fix:** A file that gave that error is read plainly from then on.

**Test:** `PosixFiles.AFileInMemoryIsAlwaysCached`.

**Cost:** On an overlay above a real disk, a cold read holds its worker. The published figures of faults were not measured again.
