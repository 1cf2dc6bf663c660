# The advised `--end` stored a topic twice in a table without a key

**Status:** Fixed.

**Found by:** the connectors tester.

**How it showed:** 100 sales became 198 rows after a partition had lost its last two messages.

**Cause:** `_digest` came from the random id of the feed's record.

**Fix:** It comes from the source's name and the message's place, key, value and time. A feed that 0.7.0 began keeps its old digests, so it would still double, and its advice says to use an empty table.

**Test:** `test_a_topic_that_is_read_anew_doubles_no_numbered_row` in `tests/follow/test_kafka_history.py`. The tester's script produces the surviving messages again with new times, so they are new messages, and it still counts 198. A copy that cuts the log counts 100.

**Cost:** One more checksum of each such message.
