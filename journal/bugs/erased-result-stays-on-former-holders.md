# An erased result stayed on every node that had held its group earlier

**Status:** Fixed.

**Found by:** the `storage` tester, at b4b186c.

**How it showed:** After `erase-result` and a purge, the results were in the files of a drained node, and of one that had caught up by a
copy.

**Cause:** Clearing a group's range wrote only a tombstone, and a purge visited only the groups that a node still had.

**Fix:** Clearing leaves a mark outside all groups' ranges. A group that leaves, each purge and each hourly cut of the log rewrite the
marked ranges.

**Test:** `test_an_erased_result_is_not_left_on_a_node_that_was_drained` and
`test_an_erased_result_is_not_left_on_a_node_that_caught_up_by_a_copy`.

**Cost:** One compaction of a 24th of the store for each group that leaves or is copied. Ranges that an earlier release cleared have no
mark.
