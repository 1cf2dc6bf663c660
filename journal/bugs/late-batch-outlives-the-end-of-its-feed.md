# A batch of an ended feed was applied after the next feed's copy

**Status:** Fixed.

**Found by:** the connectors' tester.

**How it showed:** A node was paused and its follower killed. Through another node, `--end` and `--copy-again` made the table equal to
PostgreSQL's. When the first node went on, the table had up to 100 rows for 50.

**Cause:** The node had checked the batch against the record before its pause. `--end` removed only that record, and a partition's fence is
by the feed's id, which the next feed draws anew. `source forget` had the same hole.

**Fix:** Both raise the generation and take it to every partition, with an empty batch, before the record goes.

**Test:** `tests/follow/test_ended_feeds.py`.

**Cost:** To end or forget a database or a topic now needs every partition, and writes one entry to each. It needs no level, but a node of
release 0.7.0 answers the request without passing it on.
