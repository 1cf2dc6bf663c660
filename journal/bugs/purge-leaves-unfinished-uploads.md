# A purge leaves erased rows in unfinished uploads to S3

**Status:** Open.

**Found by:** the contracts tester, at 3032c238.

**How it showed:** A row was read back after its upload was completed.

**Cause:** A purge lists only finished objects.

**Fix:** None has been tried.

**Test:** None in the repository yet.
