# `ts <= 23:59:59.9999999` counted the next midnight

**Status:** Fixed in part

**Found by:** the `usage` and `answers` testers, at b4b186c

**How it showed:** Rows of 1 February were in a sum through January.

**Cause:** Finer digits were rounded up, which suits only `>=` and `<`.

**Fix:** With such a time, the handler runs twice, rounding up and down. The call goes on only if the two plans differ in nothing but bounds of `>=` and `<`, at least one for each time. Otherwise it gets a `400`.

**Test:** `Plans.ATimeBetweenTwoMicrosecondsIsTakenOnlyWhereRoundingIsExact`. `test_a_fine_time_is_right_in_the_reducer_too` in `tests/test_service_checks.py` is expected to fail.

**Cost:** Services must be built again. A time that is such a bound, and that `partition` or `reduce` also compares, reaches them rounded up.
