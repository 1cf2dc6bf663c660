# An archive that is started again in its folder keeps rows that were purged meanwhile

**Status:** Open.

**Found by:** the upgrade tester.

**How it showed:** After a stop, a purge and a start, the running archive had the erased row.

**Cause:** Nothing records a purge, so the new writer keeps all spans.

**Fix:** None has been tried. Another purge removes them.

**Test:** `tests/archive/test_open_archive_bugs.py`.

**Cost:** None.
