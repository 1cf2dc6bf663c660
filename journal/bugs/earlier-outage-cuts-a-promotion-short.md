# After an earlier outage, a promotion without the archive drops what a working archive has

**Status:** Fixed

**Found by:** the tester of the fixes of the standby.

**How it showed:** `promote --without-archive` ended after 0.3 s with 0 of 12,000 rows, while the link carried them.

**Cause:** Only a finished cut cleared the count of failures, so old ones counted while their backlog was read.

**Fix:** Failures and silence count from the request. The time in which a link carried bytes does not count.

**Test:** `test_an_earlier_outage_does_not_cut_a_promotion_short` in `tests/archive/test_bad_links.py`.

**Cost:** That promotion waits its 8 s also for an archive that has long been away.

**What failed:** To let any byte clear the count: with a missing segment each try reads the head, so it would never end.
