# `status` says that no replica can read its files when only the leader is damaged

**Status:** Fixed.

**Found by:** reading the diagnosis. It was shown on a report in a unit test, and not on real nodes.

**How it showed:** With a damaged leader and a follower that was whole but behind or stalled, `status` said that no running replica could read its files, and offered a restore.

**Cause:** Under a leader, only replicas that were up to date counted as having their files.

**Fix:** Every running, undamaged replica counts. A damaged leader without a successor is a problem of its own, whose advice begins with helping a follower to catch up.

**Test:** `Diagnosis.NoRestoreIsOfferedWhileARunningReplicaHasItsFiles`.

**Cost:** None.
