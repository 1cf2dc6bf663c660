# A restore that met a bad byte and was run again doubled rows

**Status:** Fixed.

**Found by:** the `operator` tester, at b4b186c.

**How it showed:** One bit of a block changed between the check and the sending. The second run ended well with 5,200 rows for 4,000, and
deletes left the doubles readable.

**Cause:** A refused step had already added the blocks before the bad one, and was not counted. The start of a block that spans two steps
was taken unchecked.

**Fix:** A group checks all blocks of a step before it adds any. The command reads and checks a whole block before it sends its first byte.

**Test:** `RestoreSteps.OneThatIsRefusedAddsNoRows` and `RestoreSteps.NoneIsCutFromABlockThatHasChangedSinceTheCheck`.

**Cost:** The command holds one block more for each of its four threads. Time was not measured.
