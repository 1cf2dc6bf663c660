# A tombstone that nobody had read counted as read, and its row stayed

**Status:** Fixed, and so are the limits below. A table has [one order](../one-order-for-a-topic.md), and no tombstone is judged by what has been read. See `test_an_unread_repeat_of_the_stored_version_revives_no_row`. The rest of this page is as of 305858cc.

**Found by:** the tester of the Kafka fixes.

**How it showed:** A client wrote version 5, and the source was ended. The topic got a tombstone with an early time, and a stale version 4. A new source kept the row.

**Cause:** [A fix](new-reading-erases-an-updated-row.md) judged by the messages' times what had been read, and producers choose those.

**Fix:** It goes by each partition's offset, which counts only while the partition has the last message of that reading.

**Test:** `test_an_unread_tombstone_with_an_early_time_erases_a_clients_row`.

**Cost:** About 30 bytes of a record for each partition, and one message of each is read again.

**Limits:** Without that proof a tombstone counts as unread, and erases a reborn row that a client has updated. That is so at level 1, beyond 128 partitions, and once compaction has dropped that last message.
