# `promote` right after a purge loses the writes since

**Status:** Fixed

**Found by:** the tester of the operator's tools.

**How it showed:** The new primary had 100 of 200 rows, though both clusters were healthy.

**Cause:** The catalog refused a fill once a promotion was asked for, and the follower's failures passed for a dead primary.

**Fix:** The request is a flag that outlasts a fill. At level 3 the promotion waits, and names `upgrade finish`.

**Test:** `test_a_planned_switch_waits_for_the_fill_…` and the seeded model in `test_promotion.py`.

**Cost:** A field of level 4.

**What failed:** Nothing.
