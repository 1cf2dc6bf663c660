# Each outage of the link throws a standby's backlog away

**Status:** Fixed

**Found by:** the tester of the fixes of the standby.

**How it showed:** With 12 s of broken connections after every 30 s, a standby read 95 MB for a load of 50, and had no row.

**Cause:** Any failed read ended the follower, and the backlog with it.

**Fix:** A follower repeats a reading that the link has failed, from the last whole segment, and then reads one segment at a time up to the next point. S3 repeats the reads that it began ahead one at a time too. A minute without any answer still ends it.

**Test:** `test_a_link_that_breaks_does_not_cost_the_backlog` in `tests/archive/test_bad_links.py`.

**Cost:** Each outage still loses the segments in flight, up to sixteen. That load took about three minutes.

**What failed:** To keep the backlog and no more. Sixteen segments shared the link, so none was whole when it broke again. Nor was it enough to slow the follower: a short outage ends within the retries of the S3 client, which began all sixteen anew. That last part has no test of its own.
