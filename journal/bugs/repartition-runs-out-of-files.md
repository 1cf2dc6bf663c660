# A restore into another number of partitions ran out of open files

**Status:** Fixed.

**Found by:** the archive tester, at 3032c238.

**How it showed:** It failed under the usual soft limit of 1,024.

**Cause:** Only nodes raised their limit.

**Fix:** The command raises it too. A hard limit below about 4,200 can still be too low.

**Test:** None in the repository yet.

**Cost:** None.
