# A short stop on a compacted topic left rows that the source did not have

**Status:** Fixed

**Found by:** the contracts tester, at 3032c238.

**How it showed:** A row kept a long text that a dropped update had changed. Another stayed in place of its successor, whose version was lower after a dropped delete.

**Cause:** `Gaps` assumed that a key's last message says all. Tables without a key had no check at all.

**Fix:** From a gap until the table is current, a message that cannot stand for earlier ones of its key stops the follower. Where deletes have no version, an envelope first erases its row. A stop was chosen over a bad record, since `--rejects` would set good messages aside in bulk.

**Test:** `test_a_row_is_born_again_after_a_compacted_delete` and `test_a_message_that_cannot_stand_for_compacted_ones_stops_it`.

**Cost:** Such topics may need `--skip-lost` at their first reading, and with transactions a `min.compaction.lag.ms`. A table without a key now needs `DescribeConfigs` at a gap too.

The library hides the markers of transactions, so their gaps look like compaction's. Gaps within 5 s of a running follower therefore pass. Compaction that is as quick goes unnoticed.
