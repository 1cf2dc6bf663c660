# After an upgrade, a purge left erased results on nodes that their group had left before it

**Status:** Fixed.

**Found by:** the storage fix tester. b4b186c has it too.

**How it showed:** A node that was drained under b4b186c still held 30 erased results after a purge.

**Cause:** A purge rewrites the cleared ranges that have a mark, and earlier releases left none.

**Fix:** The first start on a store of an earlier format marks the ranges of all groups. Every start also clears the groups that have left
again, since a stop loses an erasure that was not flushed. Marks alone did not mend the tester's case for that reason.

**Test:** `RocksErasure.ARangeThatAnEarlierReleaseErasedLeavesTheFilesOnce` and `test_results_that_a_group_left_behind_go_after_a_start`.

**Cost:** The result store is rewritten once, by the first purge or within a `scrub_interval`. Its time was not measured.
