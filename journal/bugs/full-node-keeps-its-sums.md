# A node that started on a full disk never deleted its sums

**Status:** Fixed.

**Found by:** the tester of sums, at 13bb2623.

**How it showed:** It kept 31 MiB of sums with nothing free, never caught up, and writes were refused once another node stopped.

**Cause:** Only a step of the keeper removed sums, and a replica takes none before it has caught up, for which it needed the room.

**Fix:** The keeper looks at the disk every two seconds, and drops all sums if it is nearly full, whatever state their replicas are in.

**Test:** `StoredSums.AFullNodeDeletesThemThoughItsReplicasHaveNotCaughtUp`.

**Cost:** One `statvfs` in two seconds on a node with sums.

**What failed:** Nothing.
