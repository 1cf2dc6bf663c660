# A planned switch takes its own slow read for the primary's death

**Status:** Fixed

**Found by:** the tester of the operator's tools.

**How it showed:** At 8 Mbit/s, `promote` ended after 9 s with none of 20,000 rows, and the primary had stopped for good.

**Cause:** Silence was the time since the follower had applied a cut, and any wait ended after 20 s.

**Fix:** Only a head that the standby has read unchanged is silence, and none ends the wait once the primary has begun to hand over.

**Test:** `test_a_planned_switch_outwaits_a_read_…` and the seeded model in `test_promotion.py`.

**Cost:** A promotion after a death takes 8 s from its mark, also if the archive was silent before. One whose archive fails waits for `--without-archive`.

**What failed:** Nothing.
