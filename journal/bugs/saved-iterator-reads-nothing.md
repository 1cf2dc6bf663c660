# A second pass from a saved iterator saw no rows

**Status:** Fixed

**Found by:** the rescue fix tester, in the fix of [nested loops](nested-loops-share-a-cursor.md).

**How it showed:** A function that looped twice from a copy of a group's `begin()` answered 0 for 400, with `200`.

**Cause:** An iterator that had been left behind equalled the end, so neither of its checks was reached.

**Fix:** The comparison with the end checks its position too.

**Test:** `Ranges.ASecondPassFromASavedIteratorIsRefused`.

**Cost:** One more comparison for each row of a group, which was not timed.
