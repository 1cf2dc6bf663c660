# The id of a call that never started got `410` in place of `404`

**Status:** Fixed.

**Found by:** the core tester, at b4b186c, by reading.

**How it showed:** Once any result of a group had expired, `GET /v1/calls/{id}` said so of a call that had been refused a moment ago.

**Cause:** Such an id has term 0, so the store took it for one of its oldest.

**Fix:** A read of it is `404`. A refused attempt that did reach a coordinator still gets `410` once results of its own age have expired, which is true.

**Test:** `test_a_call_that_never_started_has_not_expired`.

**Cost:** None.
