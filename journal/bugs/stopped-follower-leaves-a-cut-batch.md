# A follower that stopped for good left a transaction in some partitions only

**Status:** Fixed in 0.10.0.

**Found by:** the tester of known issues, at 13bb2623.

**How it showed:** A node was away while a batch was stored, the follower died, and a partition was dropped at the source. The next follower stopped at its first look, and calls counted 49 of the transaction's 60 rows.

**Cause:** The verdict came before the log was read again. Only `--end` completed such a batch, and only without a verdict.

**Fix:** The note's witness is saved only after a look has passed its transaction. Before it gives its verdict, a follower reads the log up to the witness. PostgreSQL decodes that by its catalog of the time, even for a dropped table. So the note keeps the followed columns of that look, and the present ones do not count.
If it cannot complete, it asks the partitions. Each share names its batch and the number of its shares, so a count tells a cut batch from a whole one whose position was not saved. Only a cut one makes all partitions refuse reads, by the mark of a large transaction.

**Test:** `test_a_follower_completes_a_batch_before_it_stops`, `test_the_end_completes_a_transaction_by_its_own_columns`. `test_the_end_serves_no_half_that_it_cannot_complete` now also drops the slot, as its two losses alone can be completed. `test_no_cut_batch_is_served_after_its_log_is_lost`, `test_a_follower_of_the_right_server_completes_a_hidden_batch`, and as a control `test_a_whole_batch_is_served_though_its_position_was_not_saved`.

**Cost:** One more start of replication before a stop or a copy, after a follower was killed. From level 4 each batch saves the names of the followed columns. If they do not fit the note, it completes a batch only while the columns are unchanged. From level 4 a share has about 15 bytes more. After a cut batch and a lost log, the table serves nothing until `--copy-again` or `source forget`.

**What failed:** To refuse reads would hit nearly every such stop after a kill, as the record is always one batch behind.

To close only the partitions that have the batch was rejected on paper: the last batch of a large transaction opens partitions that have no share of it.

**What is left:** Calls see the cut batch while no follower runs, and during a copy that starts by itself. So they do a cut append of a Delta commit. To hide those, every batch would need a second round that opens its partitions, and calls would get `503` between the two, 50 times a second. `test_no_cut_batch_is_served_while_no_follower_runs` and `test_no_call_sees_a_part_of_a_commit` are expected to fail.
