# A purge of a quiet primary refills a standby that had read everything

**Status:** Fixed

**Found by:** the tester of the operator's tools.

**How it showed:** Reads got `503 restoring` for a whole new fill.

**Cause:** The purge dropped the span that showed that the logs went on.

**Fix:** A base names the span that it continues, and the cursor the one that it has read.

**Test:** `test_purges_of_a_quiet_primary_cost_no_fill` in `test_standby_upkeep.py`.

**Cost:** Two fields of level 4.

**What failed:** Nothing.
