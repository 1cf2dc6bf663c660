# A backup dropped the keys of calls that were answered before 0.7.0

**Status:** Fixed.

**Found by:** the archive tester, at 3032c238.

**How it showed:** After a restore, such calls ran again.

**Cause:** `is_published_by` did not know the long key records.

**Fix:** They are always included.

**Test:** `test_a_backup_of_a_restored_backup_gives_the_same_answers` in `tests/upgrades/test_formats.py`.

**Cost:** None.
