# A planned switch leaves a running primary's writes behind if its link has just become congested

**Status:** Fixed in 0.10.0, from `upgrade finish` on the standby.

**Found by:** the tester of the fixes of the standby.

**How it showed:** With 4 s for each request, `promote` ended after 9 s without the latest writes.

**Cause:** The answer to the mark took up to four requests and a pause, and 8 s of silence passed for death.

**Fix:** A plain `promote` ends only with the primary's answer. The rule of silence is left to `--primary-is-gone`, which still leaves the mark that stops a primary which returns. Before that, the primary's answer was cut to two requests, and the silence raised to 15 s.

**Test:** `test_a_planned_switch_outwaits_any_congestion`, `test_a_planned_switch_whose_primary_is_dead_ends_at_the_operators_word` and `test_a_planned_switch_hears_a_primary_whose_link_has_just_become_congested` in `tests/archive/test_bad_links.py`. The first expected the command to end while the link was down. It now expects it to wait, and to lose nothing once the link is back.

**Cost:** **A failover needs `--primary-is-gone`.** A script without it waits for ever, and prints the flag after 10 s. With it, a promotion after a death takes 7 s longer than in 0.9.0.

**What failed:** Weighed, and not built:

| Option | Why not |
|---|---|
| A longer wait, or a pulse in the archive | The archive of a primary whose link stands still has the same bytes as that of a dead one, so any timer only moves the limit |
| The primary stops confirming writes while it cannot look for the mark | An outage of the archive would stop the primary |
| The standby calls the primary's nodes | A lost site is as silent as a cut one, and the sites need not reach each other |
| A plain `promote` fails after a silence | Before the mark, that refuses a planned switch over a slow link. After it, the failure would be untrue, since the primary may yet read the mark and stop |
| Keep the default, and add a flag for a planned switch | Scripts would keep working, but the plain command would keep losing writes |
