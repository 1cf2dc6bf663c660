# A replica asks departed nodes for a copy, and waits ever longer for each

**Status:** Fixed

**Found by:** the simulator (seed 11800146) and the `known` tester, at b4b186c.

**How it showed:** It lagged for up to 41 minutes after the faults had ended.

**Cause:** It went round its own old list of members, and doubled each one's timeout.

**Fix:** It asks the leader every other time, and the catalog's holders before those that it remembers. A source that has timed out must show that it is alive before it is given longer.

**Test:** `SlowCopies.AreNotDelayedByMembersThatHaveLeft`.

**Cost:** One more round trip to a source that has timed out.
