# A table counted as current when its topic was made again with fewer messages

**Status:** Fixed

**Found by:** reading the code.

**How it showed:** The lag stayed small while no fetch had told of the new log.

**Cause:** Ends that lay before the positions counted as reached, until a fetch failed.

**Fix:** Such ends are passed over.

**Test:** `test_the_end_of_a_shorter_log_makes_no_table_current`.

**Cost:** None.
