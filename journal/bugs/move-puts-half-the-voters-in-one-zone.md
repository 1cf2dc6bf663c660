# A zone that fails during a move takes a group with it

**Status:** Fixed

**Found by:** the `members` tester, at b4b186c.

**How it showed:** 4 of 17 zone failures during a resize left groups without a leader, and `declare-lost` did not bring them back.

**Cause:** Every move passed through four voters, two of them in one zone.

**Fix:** A voter and its successor share one seat, which is joint consensus, and a newcomer takes a seat in its own zone. Half of the voters go on once the others are declared lost. See rules 1 and 7 of [the design](../doubt-and-swaps.md).

**Test:** `NextMembers.AMoveOutlivesAnyZoneAtEveryStep`, `Survivors.OutliveTheZoneOfAVoterAndItsSuccessor` and `Survivors.GoOnAsHalfOfTheVotersOnceTheOthersAreDeclaredLost`.

**Cost:** Replica records have format 3. A leader that is being replaced hands over in the middle of a move, and so may hand over twice. Not measured.
