# A planned switch leaves a running primary's writes behind if its link has just become congested

**Status:** Fixed if the standby can reach the primary's nodes. Otherwise open for requests of over about 6 s, for which no fix is possible.

**Found by:** the tester of the fixes of the standby.

**How it showed:** With 4 s for each request, `promote` ended after 9 s without the latest writes.

**Cause:** The answer to the mark took up to four requests and a pause, and 8 s of silence passed for death.

**Fix:** The standby [asks the primary's nodes](../asking-the-primary.md), and takes none for dead that answers. For the rest, the primary knows its label beforehand and does not pause after a slow look, which leaves two requests, and the standby waits 15 s.

**Test:** The four `test_a_planned_switch_…` in `tests/archive/test_bad_links.py`, of which `…outwaits_a_primary_that_it_cannot_ask` is expected to fail.

**Cost:** A promotion after a death takes 9 s longer. One beside a running primary that is cut off from the archive is refused until that is stopped.

**What failed:** A plain `promote` that ends only with the primary's answer was built (4f4fc57f), with a flag for a dead primary. It lost nothing behind a link that stood still, a paused archive or a stop without a mark. It was undone, since every existing failover script would have waited for ever.

No rule can both end after a death and wait for every slow primary. A standby that cannot ask sees only the archive, which has the same bytes beside a dead primary as beside one whose link stands still. So if it ends after some silence in the first case, it does in the second. Weighed, and not built:

| Option | Why not |
|---|---|
| A longer wait, or a pulse in the archive | It only moves the limit |
| The primary stops confirming writes while it cannot look for the mark | An outage of the archive would stop the primary |
| A plain `promote` fails after a silence | Before the mark, that refuses a planned switch over a slow link. After it, the failure would be untrue, since the primary may yet read the mark and stop |
