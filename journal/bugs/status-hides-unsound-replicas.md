# Status and /readyz passed over missing, damaged and stalled replicas

**Status:** Fixed.

**Found by:** the `promises` and `consensus` and `storage` and `usage` testers, at b4b186c.

**How it showed:** While a group moved, a wiped node was ready and nothing was named, so replacing disks by the manual lost a
partition. Damaged replicas, leaders that could not commit, lost artifacts and crowded zones all gave "All is well" or "Wait".

**Cause:** The diagnosis was a list of known troubles, drawn from the leader's view of its followers' logs, and it left out moving
groups.

**Fix:** Every replica reports itself, and `survey()` counts the voters that are sound: running on the disk that the group knows,
undamaged, current and applying. A group with fewer than it should have is named, moving or not, as are stalled leaders, zones
that hold more than they must, and missing or unloadable artifacts. A node is not ready while a moving group lacks the replica
that it had, or while one of its replicas waits for a repair. A leader with a damaged replica stays ready, or one ruined partition
would take every node out of a load balancer.

**Test:** `Diagnosis.*`, and the tests of status in `tests/disks/test_machines.py`.

**Cost:** A report carries each replica's members, and takes up to 0.6 s longer while a node has just gone silent. Each node looks
at its replicas once a second. Neither was measured.
