# A damaged head stopped the archive for good

**Status:** Fixed.

**Found by:** the archive tester, at 3032c238.

**How it showed:** No new base came.

**Cause:** A new writer failed on any error in reading the head.

**Fix:** It treats a damaged head as a missing one. A damaged label still stops it.

**Test:** `tests/archive/test_archive_ownership.py`.

**Cost:** As with a missing head, earlier times are lost, and reported so.
