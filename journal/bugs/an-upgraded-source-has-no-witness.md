# After an upgrade, a topic that is made again still loses its first messages

**Status:** Fixed

**Found by:** the reviewer of the Kafka fixes, at 119b36a8.

**How it showed:** 0.7.0 had read 3 messages, and the new follower none. The topic was made again with 5, and the first 3 were skipped in silence.

**Cause:** A lane got a witness only from a message that was read. So it had none after `--skip-lost` either.

**Fix:** At its start the follower takes a witness from the last 64 offsets before the position of each lane that has none. It trusts the log as it is then.

**Test:** `test_a_lane_without_a_witness_gets_one`.

**Cost:** Up to three more fetches at such a start.
