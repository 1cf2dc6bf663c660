# A compaction of a whole Delta table stops the first load of a partition

**Status:** Fixed.

**Found by:** the tester of the Delta fixes.

**How it showed:** Day 1 was loaded, and one commit compacted days 1 and 2. The load of day 2 was refused for a file of day 1.

**Cause:** `find_ancestors` took all removals of a commit for ancestors.

**Fix:** If a commit changes no rows, a partition that it compacts into files of its own is left out. One to which it adds nothing still counts, as writers may spell a folder differently.

**Test:** `test_only_a_compaction_keeps_partitions_apart` and `test_a_compaction_may_spell_a_partition_otherwise`.
