# `--end` served half of a transaction

**Status:** Fixed in 0.9.0: `--end` first stores the rest, and is refused if it cannot complete a transaction of several batches.

**Found by:** its authors, by reading, before the release.

**How it showed:** After a follower of PostgreSQL had died within a transaction of 150,000 rows, `--end` succeeded and calls counted 75,000. A batch that a failure had cut stayed in some partitions only.

**Cause:** The end lifted the partitions' refusal, and dropped the slot that had the rest.

**Test:** `test_the_end_completes_a_half_stored_transaction`, `test_the_end_serves_no_half_that_it_cannot_complete` and `test_the_end_completes_a_batch_that_some_partitions_lack`.

**Cost:** If the source has gone, such a table serves again only after `source forget` or a replacement.
