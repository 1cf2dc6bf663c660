# A Delta restore whose commit was cleaned away erased a mirror's rows

**Status:** Fixed in 0.10.0.

**Found by:** the reviewer of the project's admitted faults.

**How it showed:** It was copied like any change.

**Cause:** Only commits that were left could show a restore.

**Fix:** If unread commits have gone, a copy with fewer rows than the mirror is given up.

**Test:** `test_a_restore_that_the_log_has_lost_erases_no_row`.

**Cost:** Plain deletes in such a gap need `--copy-again` too.
