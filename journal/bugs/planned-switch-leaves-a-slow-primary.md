# A planned switch leaves a running primary's writes behind if its link has just become congested

**Status:** Partly fixed. Open for requests of over about 6 s.

**Found by:** the tester of the fixes of the standby.

**How it showed:** With 4 s for each request, `promote` ended after 9 s without the latest writes.

**Cause:** The answer to the mark took up to four requests and a pause, and 8 s of silence passed for death.

**Fix:** The primary knows its label beforehand, and does not pause after a slow look, which leaves two requests. The standby waits 15 s.

**Test:** `test_a_planned_switch_hears_a_primary_whose_link_has_just_become_congested` in `tests/archive/test_bad_links.py`. `test_a_planned_switch_outwaits_any_congestion` is expected to fail.

**Cost:** A promotion after a death takes 7 s longer.

**What failed:** A plain `promote` that ends only with the primary's answer was built (4f4fc57f), with a flag for a dead primary. It lost nothing behind a link that stood still, a paused archive or a stop without a mark. It was undone, since every existing failover script would have waited for ever.

No rule can both end after a death and wait for every slow primary. The standby sees only the archive, which has the same bytes beside a dead primary as beside one whose link stands still. So if it ends after some silence in the first case, it does in the second. Weighed, and not built:

| Option | Why not |
|---|---|
| A longer wait, or a pulse in the archive | It only moves the limit |
| The primary stops confirming writes while it cannot look for the mark | An outage of the archive would stop the primary |
| The standby calls the primary's nodes | A lost site is as silent as a cut one, and the sites need not reach each other |
| A plain `promote` fails after a silence | Before the mark, that refuses a planned switch over a slow link. After it, the failure would be untrue, since the primary may yet read the mark and stop |
