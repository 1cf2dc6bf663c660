# With a retention, a moved flattened row vanishes in silence

**Status:** Fixed

**Found by:** the reviewer of the Kafka fixes, at 119b36a8.

**How it showed:** A row of today changed its key and came with a placeholder. The table, which keeps rows for a year, lacked it, and the follower said nothing.

**Cause:** `ChangeSink` took every missing row of such a table for expired.

**Fix:** For a topic it goes by the time in the message's row.

**Test:** `test_a_retention_excuses_only_a_missing_row_that_is_old`.

**Cost:** None.
