# An abandoned load blocked a change of the number of partitions

**Status:** Fixed in part

**Found by:** the known-issues tester, at 3032c238.

**How it showed:** The refusal named no way on that worked.

**Cause:** The ranges of an unfinished load never age.

**Fix:** The refusal is right, and now names `source forget`, as the manual does.

**Test:** None in the repository yet.

**Cost:** None.
