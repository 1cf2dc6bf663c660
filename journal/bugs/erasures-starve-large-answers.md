# One client's erasures made other clients' large answers fail

**Status:** Fixed.

**Found by:** the storage fix tester. A fix had caused it, and b4b186c does not have it.

**How it showed:** Beside 140 erasures a second, 15 of 20 answers of 12 MB got `503`.

**Cause:** An erasure took all loose pieces of its group, since nothing said whose they were.

**Fix:** Pieces carry their call's key, and an erasure takes those of its result's key. Of calls without a key it takes the earlier ones,
and only if they had an earlier leader or the erased answer was large or has expired.

**Test:** `Results.AnErasureLeavesThePiecesOfOtherCalls`.

**Cost:** Pieces and their list have new fields, within results format 3. The erasure of a large answer can still fail an earlier large call
without a key that runs in the same group.
