# A module whose memory starts empty aborted every host

**Status:** Fixed

**Found by:** the `guards` tester, at b4b186c

**How it showed:** `memory.grow 4097` broke an invariant of the instance.

**Cause:** Any growth from size 0 was taken for the initial memory, and set a guard that the image did not have.

**Fix:** Only the first growth of the initialisation sets the guard.

**Test:** `CompileTest.AMemoryThatStartsEmptyGetsNoGuardWhenItGrows`.

**Cost:** None.
