# A followed truncation erased the rows of an ended topic

**Status:** Fixed.

**Found by:** the connectors' tester.

**How it showed:** A table followed a topic and PostgreSQL. After `--end` of the topic, a `TRUNCATE` emptied it.

**Cause:** A topic left `ended:NAME` only if it had options to keep.

**Fix:** It always does. A topic that an earlier release ended has left no trace.

**Test:** `test_an_ended_topic_counts_until_it_is_forgotten`.

**Cost:** `source list` shows the mark until it is forgotten.
