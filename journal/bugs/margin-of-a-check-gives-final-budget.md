# A row outside the window gave a right mark a final `422`

**Status:** Fixed

**Found by:** the calls fix tester

**How it showed:** A stage with the memory for a slice but not for a partition was refused for some seconds, because its function fails on an old row that the call did not ask for. No release had this.

**Cause:** The check's margins met the row, and that failure was taken for a verdict until the next check was due.

**Fix:** A check that fails with margins is repeated without them at once if an order waits for it, and otherwise with the next order.

**Test:** `test_a_row_outside_the_window_causes_no_final_refusal`

**Cost:** None.
