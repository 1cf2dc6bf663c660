# A literal route was shadowed by an earlier `{name}`

**Status:** Fixed

**Found by:** the `sdk` tester, at b4b186c

**How it showed:** `/merchants/top` answered for a merchant called "top".

**Cause:** The first match won.

**Fix:** A route that is a special case of an earlier one wins, and a deploy refuses two routes that match the same requests.

**Test:** `test_a_literal_route_is_not_shadowed` in `tests/sdk/test_service_checks.py`.

**Cost:** None.
