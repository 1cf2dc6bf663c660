# A repeated message after a gap lowers a row's version

**Status:** Fixed. A table has [one order](../one-order-for-a-topic.md): versions decide, also after a gap. `test_a_repeat_after_a_compaction_of_unread_messages_is_stale` passes. The rest of this page is as of 305858cc.

**Found by:** the reviewer of the Kafka fixes, at 119b36a8.

**How it showed:** Version 3 was stored. While the follower was away, a transaction repeated version 2 on a compacted topic. The row ended at 2.

**Cause:** The gap may have hidden a delete without a version, and a new follower knows no earlier message of the key whose presence would disprove that.

**Fix:** At its first gap, a follower reads up to 500,000 messages before its positions again, and so has [the same proof](a-commit-marker-turns-version-by-off.md) for their keys as one that has run all along.
That first fix failed if the topic had no earlier message of the key.

So a gap is now read again, with aborted messages. librdkafka hands out no marker, but `rd_kafka_consume_callback` returns after each, with the position moved past it.
A gap whose offsets are all still there has hidden nothing.

If compaction has truly dropped unread offsets and the key's earlier messages, a repeat and a row that was deleted and born again leave the same log. No rule is right for both, and the later message wins.

**Test:** `test_a_repeat_after_a_stop_and_a_gap_is_stale`, `test_a_repeat_after_a_gap_is_stale_though_its_key_has_expired`. `test_markers_hide_no_dropped_delete_beside_them` guards the other outcome. `test_a_repeat_after_a_compaction_of_unread_messages_is_stale` is expected to fail.

**Cost:** The first reading, once in a run, for a compacted topic with gaps whose table has a `version_by` and whose deletes have no version.
While a follower catches up with a compacted topic of transactions, it reads the messages twice, and makes one more fetch for each abort. librdkafka calls that function deprecated.
