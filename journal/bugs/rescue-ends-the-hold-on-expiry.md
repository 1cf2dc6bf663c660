# A rescue just after a restore ended the hold on expiry

**Status:** Fixed.

**Found by:** the storage fixer, in the code. A unit test shows it; it was not seen on real nodes.

**How it showed:** The catalog's group goes on from a replica that missed the end of a restore, and takes the tables from another node's copy. Rows then expire by today's time, so updates that are sent again miss them.

**Cause:** `reconcile()` took all that a restore installs from the copy, except [the hold](../time-after-a-restore.md) and the time.

**Fix:** It takes both if the copy has a restore that the group lacks.

**Test:** `ExpiryHold.OutlastsARescueFromAReplicaThatMissedTheEndOfTheRestore`.

**Cost:** None.

**Since:** Tests named here were removed in ea997dd1, when [the archive](../archive.md) replaced sending writes again, and `tests/archive/` and `tests/backups/` test restores.
