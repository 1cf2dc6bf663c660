# A `partition` that took its `Partial` by value answered zero

**Status:** Fixed

**Found by:** the client tester, at b4b186c

**How it showed:** The call gave a count of 0 for 100 rows.

**Cause:** Nothing looked at the last parameter, and the function added to a copy.

**Fix:** It does not compile.

**Test:** `test_a_partial_by_value_does_not_compile` in `tests/sdk/test_service_checks.py`.

**Cost:** None.
