# `TallyhostNoLeader` could not fire for a group with no running replica

**Status:** Fixed.

**Found by:** the procedures tester, at e132d73b.

**How it showed:** With one replica and a dead node, 16 groups had no leader, and `tallyhost_replicas_leaderless` was 0.

**Cause:** Each node counts only its own replicas.

**Fix:** `tallyhost_groups_without_a_node` counts from the catalog, and the alert reads both. If no replica of the catalog itself runs, only `TallyhostNodeDown` fires.

**Test:** `test_a_group_with_no_running_replica_is_counted`.

**Cost:** The alert rules must be installed again.
