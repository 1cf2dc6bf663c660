# A new column stops a live follower of a compacted, transactional topic

**Status:** Fixed

**Found by:** the reviewer of the Kafka fixes, at 119b36a8.

**How it showed:** With a lag of 0.5 s, the follower stopped after the table got a column, and said that compaction may have dropped messages.

**Cause:** Each change of the table begins a new `Session`, which forgot that the follower had caught up.

**Fix:** `Topic` keeps that.

**Test:** `test_a_follower_stays_live_when_its_table_gets_a_column`.

**Cost:** None.
