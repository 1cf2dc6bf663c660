# The advised `min.compaction.lag.ms` does not end the stops

**Status:** Fixed

**Found by:** the reviewer of the Kafka fixes, at 119b36a8.

**How it showed:** With 7 days there, the first reading of messages that were seconds old stopped at a commit marker. So did a later one whose lag was above `delete.retention.ms`.

**Cause:** `may_hide_changes` took the messages of a first reading to be of any age, and tested the retention of deletes first.

**Fix:** After the first reading, a lag within that setting hides nothing. During it, no message has been replaced in a gap before a younger message.

**Test:** `test_no_gap_stops_it_within_the_lag_of_compaction`.

**Cost:** None. A first reading of older messages still stops at their gaps.
