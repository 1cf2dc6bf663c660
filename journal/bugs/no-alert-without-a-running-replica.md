# `TallyhostNoLeader` cannot fire for a group with no running replica

**Status:** Open

**Found by:** the procedures tester, at e132d73b.

**How it showed:** With one replica and a dead node, 16 groups had no leader, and `tallyhost_replicas_leaderless` was 0.

**Cause:** Each node counts only its own replicas.

**Fix:** None has been tried.

**Test:** None yet.
