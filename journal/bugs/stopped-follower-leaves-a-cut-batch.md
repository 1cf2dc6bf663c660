# A follower that stopped for good left a transaction in some partitions only

**Status:** Fixed in part. Open if the source has lost the log.

**Found by:** the tester of known issues, at 13bb2623.

**How it showed:** A node was away while a batch was stored, the follower died, and a partition was dropped at the source. The next follower stopped at its first look, and calls counted 49 of the transaction's 60 rows.

**Cause:** The verdict came before the log was read again. Only `--end` completed such a batch, and only without a verdict.

**Fix:** The note's witness is saved only after a look has passed its transaction. Before it gives its verdict, a follower reads the log up to the witness. PostgreSQL decodes that by its catalog of the time, even for a dropped table. So the note keeps the followed columns of that look, and the present ones do not count.

**Test:** `test_a_follower_completes_a_batch_before_it_stops`, `test_the_end_completes_a_transaction_by_its_own_columns`. `test_the_end_serves_no_half_that_it_cannot_complete` now also drops the slot, as its two losses alone can be completed. `test_no_cut_batch_is_served_after_its_log_is_lost` is expected to fail.

**Cost:** One more start of replication before a stop or a copy, after a follower was killed. From level 4 each batch saves the names of the followed columns. If they do not fit the note, it completes a batch only while the columns are unchanged.

**What failed:** To refuse reads would hit nearly every such stop after a kill, as the record is always one batch behind.

**What is left:** Without the log, each partition still has a state that the source had. To tell a cut batch from a whole one, the record would have to list each batch's partitions ahead of it.
