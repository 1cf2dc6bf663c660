# A copy that was no longer needed kept deleted rows past a purge

**Status:** Fixed.

**Found by:** reading the code, at d7bdfce.

**How it showed:** A replica began a slow copy, and then caught up from a new leader's log. A purge succeeded while the copy's files were still in `incoming/`.

**Cause:** A purge waited for replicas to be sound, and looked only for copies that had been installed.

**Fix:** It also waits for every copy that is arriving, and starts again if one has begun meanwhile.

**Test:** `SlowCopies.AreAwaitedByAPurgeThoughTheyAreNoLongerNeeded`.

**Cost:** A purge waits for such a copy as for any other.
