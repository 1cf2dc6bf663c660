# A repeated message after a gap lowers a row's version

**Status:** Fixed in part

**Found by:** the reviewer of the Kafka fixes, at 119b36a8.

**How it showed:** Version 3 was stored. While the follower was away, a transaction repeated version 2 on a compacted topic. The row ended at 2.

**Cause:** The gap may have hidden a delete without a version, and a new follower knows no earlier message of the key whose presence would disprove that.

**Fix:** At its first gap, a follower reads up to 500,000 messages before its positions again, and so has [the same proof](a-commit-marker-turns-version-by-off.md) for their keys as one that has run all along.
If the topic has no earlier message of the key, a dropped delete and a commit marker look alike, since librdkafka does not tell which offsets were markers. To read a whole topic at each start would delay the follower without bound.

**Test:** `test_a_repeat_after_a_stop_and_a_gap_is_stale`. `test_a_repeat_after_a_gap_is_stale_though_its_key_has_expired` shows the rest, and is expected to fail.

**Cost:** That reading, once in a run, for a compacted topic with gaps whose table has a `version_by` and whose deletes have no version.
