# An archive that is started again in its folder keeps rows that were purged meanwhile

**Status:** Fixed

**Found by:** the upgrade tester.

**How it showed:** After a stop, a purge and a start, the running archive had the erased row.

**Cause:** Nothing records a purge, so the new writer keeps all spans.

**Fix:** A purge that finds no archive running notes its epoch in the catalog. A new writer that finds an earlier base takes a new one and drops the rest, and does not count as current before. Old bases are removed last, so that a successor finishes the work.

**Test:** `test_an_archive_that_is_started_again_drops_purged_rows` in `tests/archive/test_archive_upkeep.py`.

**Cost:** A kind of entry and a field of level 2, so purges before `upgrade finish` are not noted. Such a start ends the way back, as the purge would have.
