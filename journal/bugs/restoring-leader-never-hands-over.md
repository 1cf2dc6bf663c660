# A leader that waits for a quota or for descriptors never hands over

**Status:** Fixed.

**Found by:** the core tester.

**How it showed:** A third of all keys got `503 no_leader`.

**Cause:** Only a damaged replica hands over, and not one that keeps restoring.

**Fix:** A replica that is restored after a fault hands over, and stands last, as a damaged one does. It takes its group back only once it has applied its backlog.

**Test:** `Failover.ALeaderThatCannotApplyForLackOfRoomHandsOver`.

**Cost:** A passing fault now also moves the leadership.
