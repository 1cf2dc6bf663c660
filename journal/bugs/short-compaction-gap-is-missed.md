# A compaction within 5 s behind a live follower is taken for a transaction

**Status:** Fixed. [Only whole rows are stored](../one-order-for-a-topic.md), so the placeholder stops the follower, and no gap is exempt. `test_a_compaction_just_behind_a_live_follower_stops_it` passes. The rest of this page is as of 305858cc.

**Found by:** the author of the fixes for compaction.

**How it showed:** A new long text was compacted away before a running follower had read it. The next update had a placeholder, and the old text stayed.

**Cause:** Gaps that are met within a lag of 5 s count as those of transactions.

**Fix:** None is possible through librdkafka, to which a commit marker and one dropped message are the same missing offset. Without the exemption, every commit of a transactional producer would stop the follower. It takes a client that shows control batches. A `min.compaction.lag.ms` above 5 s rules it out.

**Test:** `test_a_compaction_just_behind_a_live_follower_stops_it`, which is expected to fail.
