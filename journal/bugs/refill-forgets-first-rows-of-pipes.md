# After a refill, a reordered pipe doubled its rows

**Status:** Fixed in 0.10.0.

**Found by:** the tester of the fixes of loads.

**How it showed:** A refill changed the order of the columns. The same rows in another order were then stored again.

**Cause:** A new schema drops a record's hashes until its file is read again, and a pipe never is.

**Fix:** The refill finds the first row that is left of each pipe in the export, by inverting the digests, and hashes it anew.

**Test:** `test_a_pipe_in_another_order_is_still_refused`.

**Cost:** Such a refill reads its files once more.

**What is left:** A pipe whose rows were all deleted, or whose export fits the new schema only with options, gets no new hash.
