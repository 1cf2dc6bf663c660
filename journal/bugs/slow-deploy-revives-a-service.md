# A deploy that slept brought back a removed service

**Status:** Fixed.

**Found by:** the `promises` tester, at b4b186c.

**How it showed:** A node was paused while it compiled. The service was deployed elsewhere and removed, and it answered again when
the node resumed.

**Cause:** The guard compared the service's entry, which is empty both before a first deploy and after a removal, and it did so
before the commit.

**Fix:** A slow deploy carries the version at which it arrived, and the state machine refuses it if the service was changed, or
any was removed, since. A deploy ends 20 s after `compile_timeout` at the latest.

**Test:** `LateChanges.ASlowDeployDoesNotBringBackARemovedService`.

**Cost:** A slow first deploy gets a `503` if another service was removed meanwhile. Its retry does not compile again.
