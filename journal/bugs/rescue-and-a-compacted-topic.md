# After a rescue had lost a source's record, a compacted topic left a deleted row in place

**Status:** Fixed.

**Found by:** the tester of the Kafka fixes.

**How it showed:** A rescue lost a delete and the record of its source, and compaction had dropped the tombstone. The follower caught up in silence.

**Cause:** [The check](rescue-loses-a-feeds-record.md) looked only at the first offset, which compaction need not raise.

**Fix:** Unless the topic is known not to be compacted, a new source reads it through first, and stops at a missing offset until `--skip-lost` is given.

**Test:** `test_a_new_source_stops_after_a_rescue_if_compaction_has_dropped_a_message`.

**Cost:** After a rescue, such a topic may be read twice at its first start in a table that has rows.
