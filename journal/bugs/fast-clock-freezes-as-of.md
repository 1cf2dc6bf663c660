# A standby's `As-Of` is false after the primary's clocks were ahead

**Status:** Fixed

**Found by:** the tester of the operator's tools.

**How it showed:** A revoked token got an answer as of an hour in the future, 55 s after the archive had stopped.

**Cause:** The standby kept the greatest time that it had seen. The time was also the coordinator's alone, though another node had checked the token.

**Fix:** A point in the standby's future counts as of when its forerunner was found. An answer has the earlier of the two nodes' times.

**Test:** `test_a_primary_with_a_fast_clock_…` in `test_standby_upkeep.py`. The second part has no test.

**Cost:** None known.

**What failed:** Nothing.
