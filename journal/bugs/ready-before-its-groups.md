# A gateway was ready before it had its groups back

**Status:** Fixed.

**Found by:** the tester of limits, as a lead.

**How it showed:** In a rolling restart, stopping a gateway just after another's `/readyz` left all 24 result groups on the third, and made 90 to 230 calls late.

**Cause:** A node was ready once it had caught up, and asked for its groups only then.

**Fix:** After a stop on request, any node is ready once it leads its groups again, or has tried for `steady_after`.

**Test:** `Leadership.AGatewayThatWasStoppedIsReadyOnlyWithItsGroups`. The tester's case was not run again.

**Cost:** A restart takes up to 5 s longer if a group cannot come back.
