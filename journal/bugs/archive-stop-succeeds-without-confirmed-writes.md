# `archive stop` exited with 0 while the archive lacked confirmed writes

**Status:** Fixed.

**Found by:** the archive tester, at 3032c238.

**How it showed:** None of 90,000 rows arrived after the documented move.

**Cause:** The command waited five seconds whatever the progress, and then stopped the archive.

**Fix:** It waits while the archive has no trouble, and fails after 15 seconds of trouble without stopping it. `--abandon` stops at once, as `DELETE /v1/archive` does.

**Test:** `tests/archive/test_archive_ownership.py`.

**Cost:** Stopping a broken archive needs the flag.
