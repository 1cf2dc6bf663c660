# An empty measure or a null key turned the next round's filter off

**Status:** Fixed

**Found by:** the `sdk` tester, at b4b186c

**How it showed:** `ts >= first.value()` after a round without rows counted every row. A plan that was moved from answered 0.

**Cause:** Every empty optional meant "no condition".

**Fix:** No row passes a comparison with an empty optional that comes straight from a measure. Once a reducer has been handed a null, an empty optional from outside its `Args` ends the call. So does a plan that was used up.

**Test:** `Plans.OnlyAnAbsentArgumentTurnsAFilterOff`.

**Cost:** Services must be built again.
