# The truncation of one partition erased its rows in the mirror

**Status:** Fixed in 0.9.0: the follower stops as 0.8.0 did, if a copy has fewer rows than the log accounts for. See [the options](../postgres-copies.md#a-truncated-partition).

**Found by:** its author, before the release.

**How it showed:** After `TRUNCATE` of an old partition the follower copied the table anew, and the history that only the mirror had was gone.

**Cause:** The catalog shows the same as after `VACUUM FULL`.

**Test:** `test_a_change_that_erases_history_stops_it_until_a_new_copy`, `test_a_truncated_partition_is_noticed_between_two_looks` and `test_a_lost_slot_hides_no_truncated_partition`.

**Cost:** Without its old slot, the follower also stops at the rewrite of a partition.
