# The lag stayed at a second behind an open transaction

**Status:** Fixed

**Found by:** the contracts tester, at 3032c238.

**How it showed:** A committed message waited for 75 s behind another producer's transaction, and `status` showed a lag of 1 s. A new source did not count as copying.

**Cause:** The ends of the partitions were asked for as a reader of committed messages sees them.

**Fix:** They are now the true ends. From level 2 on, a new topic counts as copying until it has reached them once.

**Test:** `test_the_lag_counts_messages_behind_an_open_transaction`.

**Cost:** The lag also grows while a transaction is open with nothing behind it.

At first the copy began only with the second save, so a new source looked current for a moment. `test_the_table_ends_as_the_source` found that.
