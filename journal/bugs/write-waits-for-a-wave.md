# A write waited for a wave past its deadline

**Status:** Fixed.

**Found by:** the tester of fences, as a lead.

**How it showed:** Under wide calls, 8 of 30 writes with a deadline of 100 ms got `503 no_leader`, though they need 2 ms.

**Cause:** Every small write waited for the next wave, the leader's heartbeat and the next reply, whatever its deadline.

**Fix:** It does so only if it has twice the time after which such a write counts as lost, which is about a second.

**Test:** `Routing.AWriteWithAShortDeadlineWaitsForNoWave`. The tester's case was not run again.

**Cost:** Such writes cost their hosts six messages and two syncs each.
