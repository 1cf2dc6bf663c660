# A planned switch leaves a running primary's writes behind if its link has just become congested

**Status:** Partly fixed. Open for requests of over about 6 s.

**Found by:** the tester of the fixes of the standby.

**How it showed:** With 4 s for each request, `promote` ended after 9 s without the latest writes.

**Cause:** The answer to the mark took up to four requests and a pause, and 8 s of silence passed for death.

**Fix:** The primary knows its label beforehand, and does not pause after a slow look, which leaves two requests. The standby waits 15 s.

**Test:** `test_a_planned_switch_hears_a_primary_whose_link_has_just_become_congested` in `tests/archive/test_bad_links.py`. `test_a_planned_switch_outwaits_any_congestion` is expected to fail.

**Cost:** A promotion after a death takes 7 s longer.

**What failed:** No wait tells a slow primary from a dead one. Only a `promote` that needs a flag for a dead primary would, and that breaks every failover script. A pulse in the archive only moves the limit, for a put a second.
