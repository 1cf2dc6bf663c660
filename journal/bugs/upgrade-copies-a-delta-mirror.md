# The upgrade made a Delta mirror copy, and erased rows came back

**Status:** Fixed before any release had it.

**Found by:** the tester of the fixes of loads.

**How it showed:** The first load after the upgrade copied a mirror that once had a column widened.

**Cause:** The record's new option `delta_columns` was missing in older records, and that counted as a change. Deletes from before level 4 have left no hash.

**Fix:** The option is always written at level 4 and never before. A record without it gains it without a copy.

**Test:** `test_a_mirror_with_a_widened_column_is_not_copied`.

**Cost:** None.

**What is left:** A copy for another cause brings back what was deleted before level 4, as in 0.9.0. Nothing has a trace of those deletes.
