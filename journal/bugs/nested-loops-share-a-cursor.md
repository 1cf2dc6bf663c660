# Two nested loops over a group's rows gave a wrong answer again

**Status:** Fixed

**Found by:** the call fix tester, in the fix that let a service look at the first element of a range.

**How it showed:** A count of pairs within each account gave 312 for 1,000, with `200`.

**Cause:** A range was marked as passed only by its first advance. Both loops had begun by then, and moved one cursor.

**Fix:** An iterator remembers the position of its range, and ends the call if another has moved it.

**Test:** `Ranges.ALoopInsideALoopOverTheSameRowsIsRefused`.

**Cost:** Two comparisons for each row of a group, which were not timed.
