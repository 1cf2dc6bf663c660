# After a refill, an unfinished load doubled its rows or brought erased ones back

**Status:** Fixed in 0.10.0.

**Found by:** the tester of clients and connectors. The doubling was in no release.

**How it showed:** A load stopped at a repeated key, the table got `_row` and `_digest` by a refill, and the same load left 344,024 rows for 300,001. After `--on-conflict=skip` it called rows stored that were not.

**Cause:** A refill carries the records of sources, but not the partitions' notes of what they have beyond a record's position.

**Fix:** It is refused while a file's position is before its end, or a partition is ahead of a follower's record. A file that may have had rows skipped needs `--on-conflict=skip` also once the table has no key.

**Test:** `test_a_load_that_has_stopped_refuses_it`, `test_a_batch_beyond_the_position_of_a_topic_refuses_it`.

**Cost:** Such a source must be finished or forgotten first. Before level 4, partitions do not say how far they have a topic.
