# A planned switch expires rows whose retention nobody has confirmed

**Status:** Fixed

**Found by:** the tester of the operator's tools.

**How it showed:** A restored cluster handed over before `accept-time`, and 100 of 100 rows expired.

**Cause:** The standby did not take `held_tables`.

**Fix:** It does from level 4 on, and proposes no expiry until its promotion has ended.

**Test:** `test_a_planned_switch_keeps_the_expiry_held_back` in `test_promotion.py`.

**Cost:** None known.

**What failed:** Nothing.
