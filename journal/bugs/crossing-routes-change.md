# Of two routes that cross, the later one took over

**Status:** Fixed

**Found by:** the SDK fix tester

**How it showed:** With `/{a}/x` before `/y/{b}`, an upgrade moved `/y/x` to the second. No release had this.

**Cause:** The fix for [shadowed routes](literal-route-is-shadowed.md) preferred the first literal segment.

**Fix:** A later route wins only if it is a special case of the earlier one.

**Test:** `test_of_two_routes_that_cross_the_first_serves` in `tests/sdk/test_service_checks.py`.

**Cost:** None.
