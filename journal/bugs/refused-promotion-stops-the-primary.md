# A refused `promote` has already stopped the primary

**Status:** Fixed

**Found by:** the tester of the operator's tools.

**How it showed:** The command said that the standby was being filled, and neither cluster took a write.

**Cause:** The mark was written before the catalog had accepted the promotion.

**Fix:** The request only looks. The leader writes the mark once the promotion is recorded and the standby has caught up.

**Test:** `test_a_failing_compile_stops_no_primary_…` in `test_promotion.py`.

**Cost:** None known.

**What failed:** Nothing.
