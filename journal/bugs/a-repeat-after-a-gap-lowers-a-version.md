# A repeated message after a gap lowers a row's version

**Status:** Open

**Found by:** the reviewer of the Kafka fixes, at 119b36a8.

**How it showed:** Version 3 was stored. While the follower was away, a transaction repeated version 2 on a compacted topic. The row ended at 2.

**Cause:** The gap may have hidden a delete without a version, and a new follower knows no earlier message of the key whose presence would disprove that.

**Fix:** [Mended](a-commit-marker-turns-version-by-off.md) for keys that the running follower has read. The rest needs to know which offsets were a transaction's, and librdkafka does not tell.

**Test:** `test_a_repeat_after_a_stop_and_a_gap_is_stale`, which is expected to fail.
