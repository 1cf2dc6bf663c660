# A rescue of the standby closes every table to loads

**Status:** Fixed

**Found by:** the tester of the operator's tools.

**How it showed:** After a refill and a planned switch, a load was refused and `--resend` advised.

**Cause:** With a chain of zero, `losses()` fell back on the standby's own declarations.

**Fix:** From level 4 on the chain alone counts.

**Test:** `test_a_rescue_of_the_standby_closes_no_table` in `test_standby_upkeep.py`.

**Cost:** None known.

**What failed:** Nothing.
