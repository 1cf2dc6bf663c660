# After a deploy that got 503, calls went back and forth between versions

**Status:** Fixed.

**Found by:** the `known` tester, at b4b186c.

**How it showed:** With one coordinator that heard no catalog, calls in turn ran the new and the old version.

**Cause:** The version became live first, and the result groups' floors were raised afterwards, by a request that might give up.

**Fix:** A switch is announced, and that version becomes every result group's floor before the switch is proposed. A coordinator
that sees the announcement gets a fresh catalog for each call of that service.

**Test:** `Switching.NoCallRunsTheOldVersionAfterOneRanTheNew*`.

**Cost:** A deploy has one more commit, sweep and round of floors, and calls of the service one more round trip during those (not
measured). If the catalog loses its majority just then, they are refused until it is back.
