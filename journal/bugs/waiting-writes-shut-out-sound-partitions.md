# Writes for a partition that is down get the others refused

**Status:** Open.

**Found by:** the gaps tester.

**How it showed:** Nearly all large writes to a sound partition got `503 overloaded`.

**Cause:** Waiting writes may hold all of `write_bodies_bytes`.

**Test:** None yet.
