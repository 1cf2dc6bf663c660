# An interrupted restore into another number of partitions leaves rows in the clear

**Status:** Open.

**Found by:** the known-issues tester, at 3032c238.

**How it showed:** They stayed in `TMPDIR`.

**Cause:** Only a destructor removes the folder.

**Fix:** None has been tried.

**Test:** None in the repository yet.
