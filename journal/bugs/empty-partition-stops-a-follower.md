# The drop of an empty partition stopped a follower of PostgreSQL

**Status:** Fixed in 0.10.0.

**Found by:** the tester of known issues.

**How it showed:** It asked for `--copy-again`, although no row had gone.

**Cause:** The catalog cannot say whether a partition that has gone had rows.

**Fix:** It copies, and goes on only if the copy has the very keys that its count and sum from the log describe. A refusal is kept in the note until the partitions change, so a supervisor's restarts cost no further copy.

**Test:** `test_an_empty_partition_may_go`, `test_one_with_rows_costs_one_copy_and_stops_it`.

**Cost:** The drop of a partition with rows now stops the follower only after one copy. Before level 4, each start repeats that.
