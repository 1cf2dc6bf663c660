# A missing segment kept `promote --without-archive` waiting for ever

**Status:** Fixed

**Found by:** a run of all tests on a busy machine.

**How it showed:** `test_a_lost_archive_leaves_no_part_of_a_replacement` hung, with the same `404` in the log every two seconds.

**Cause:** A point lay between the standby's stored cursor and that segment. Each new follower took that cut again, which counted as progress and so renewed the patience of 8 s.

**Fix:** Only a cut of a later time renews it.

**Test:** `test_a_missing_segment_after_a_point_blocks_no_promotion_without_the_archive` in `tests/archive/test_promotion.py`.

**Cost:** None.

**What failed:** Nothing.
