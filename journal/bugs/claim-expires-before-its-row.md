# A file's claim expired while its first row lived

**Status:** Fixed.

**Found by:** the loading fix tester.

**How it showed:** The time of the first row was corrected to a later one. The claim expired by the old time, and another file was then taken for this one, grown. No release had this bug.

**Cause:** A claim kept the `order_by` that its file had.

**Fix:** An update or replace first moves the claim's time forward to the row's new one. It never moves back, since the change may yet be stale or refused.

**Test:** `test_a_claim_lasts_as_long_as_a_first_row_whose_time_was_corrected`.

**Cost:** One more look-up for each such row that has a time, in partitions with claims. A claim can outlast a row whose time was set back, and then refuses a file with the same first row until it expires. It was not measured.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
