# A packed twin makes a growing file look rotated

**Status:** Fixed.

**Found by:** a reviewer of earlier fixes.

**How it showed:** An export that grew by being replaced, with a `gzip -k` copy beside it, was stored whole at each load.

**Cause:** Any packed file with the source's time counted as the rotated log.

**Fix:** It does not if that load also has the original in place, or if an earlier load saw that very packed file.

**Test:** `test_a_packed_twin_is_no_rotation`.

**Cost:** None.
