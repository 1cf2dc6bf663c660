# Two restarts within a truncation erased another source's rows

**Status:** Fixed

**Found by:** the tester of the followers' fixes. Commit f42946af caused it.

**How it showed:** A follower ended within a truncation, and a file was loaded. The next start refused, and the one after it silently erased
the file's rows.

**Cause:** The start that refused had begun a new watch before its listing. The next one sent the clear again without a listing, and the
partitions found that watch unbroken.

**Fix:** A clear that is sent again follows a listing too. So every clear has a listing after its watch, wherever a follower was killed.

**Test:** `test_no_restart_within_a_truncation_erases_a_loaded_file` in `tests/follow/test_other_writers.py`.

**Cost:** If the clear was whole but not saved, and a source has come since, the follower stops until that source is forgotten.
