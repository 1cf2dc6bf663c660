# Each outage of the link throws a standby's backlog away

**Status:** Partly fixed. Open for S3 if each outage ends before a request gives up, as all sixteen then start over together.

**Found by:** the tester of the fixes of the standby.

**How it showed:** With 12 s of broken connections after every 30 s, a standby read 95 MB for a load of 50, and had no row.

**Cause:** Any failed read ended the follower, and the backlog with it.

**Fix:** A follower repeats a reading that the link has failed, from the last whole segment, and then reads one segment at a time up to the next point. A minute without any answer still ends it.

**Test:** `test_a_link_that_breaks_does_not_cost_the_backlog` in `tests/archive/test_bad_links.py`.

**Cost:** None.

**What failed:** To keep the backlog and no more. Sixteen segments shared the link, so none was whole when it broke again.
