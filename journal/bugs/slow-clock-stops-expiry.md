# One slow clock stopped expiry in the partitions that its node led

**Status:** Fixed.

**Found by:** the `record` and `writes` testers, at b4b186c.

**How it showed:** A node whose clock was 30 days behind kept its share of expired rows.

**Cause:** A leader took the least of the catalog's time, most nodes' time and its own clock.

**Fix:** It leaves its own clock out, as the other two keep expiry from being early. Dead nodes no longer count against the
majority of clocks.

**Test:** `Expiry.GoesOnWhereTheClockIsBehind`.

**Cost:** None.
