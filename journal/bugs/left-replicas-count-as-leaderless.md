# The alert `TallyhostNoLeader` fires while every group has a leader

**Status:** Fixed

**Found by:** the `upgrade` tester, at c1e4fcb.

**How it showed:** With one node down, another was drained. Its `tallyhost_replicas_leaderless` stayed at 30 for as long as the first was away, though nothing failed.

**Cause:** A replica that has left its group keeps its files until the group is whole. It follows no leader meanwhile, and was counted.

**Fix:** Only replicas that the catalog still places on the node are counted as leaderless. `tallyhost_replicas` goes on counting all, as they take room.

**Test:** `test_replicas_that_have_left_their_groups_are_not_leaderless`.

**Cost:** None.
