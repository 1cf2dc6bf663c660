# A leader that waits for a quota or for descriptors never hands over

**Status:** Open.

**Found by:** the core tester.

**How it showed:** A third of all keys got `503 no_leader`.

**Cause:** Only a damaged replica hands over, and not one that keeps restoring.

**Test:** None yet.
