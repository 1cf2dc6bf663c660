# A service that the standby cannot compile blocks every promotion

**Status:** Fixed

**Found by:** the tester of the operator's tools.

**How it showed:** Neither `promote` nor `--without-archive` ended in 80 s.

**Cause:** Each failed compile counted as news from the primary.

**Fix:** `--without-archive` does without the rest after 8 s of failures. A plain promotion stops no primary meanwhile, and says what it waits for.

**Test:** `test_a_failing_compile_stops_no_primary_…` in `test_promotion.py`.

**Cost:** Rows that follow the deploy are left out then, as the printed time says.

**What failed:** Letting rows go on without the service was not built.
