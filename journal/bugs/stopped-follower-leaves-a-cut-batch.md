# A follower that stopped for good left a transaction in some partitions only

**Status:** Fixed in part. Open if the source has dropped a followed column or the table, has altered a followed column, or has lost the log.

**Found by:** the tester of known issues, at 13bb2623.

**How it showed:** A node was away while a batch was stored, the follower died, and a partition was dropped at the source. The next follower stopped at its first look, and calls counted 49 of the transaction's 60 rows.

**Cause:** The verdict came before the log was read again. Only `--end` completed such a batch, and only without a verdict.

**Fix:** The note's witness is saved only after a look has passed its transaction, so nothing more had to be kept. Before it gives its verdict, a follower reads the log up to the witness, under looks that judge only the columns.

**Test:** `test_a_follower_completes_a_batch_before_it_stops`. Its case of a dropped column is expected to fail.

**Cost:** One more start of replication before a stop or a copy, after a follower was killed.

**What failed:** The log is read by the source's present columns, so it cannot be read once those have changed. Each partition then still has a state that the source had. To refuse reads would hit nearly every such stop after a kill, as the record is always one batch behind.
