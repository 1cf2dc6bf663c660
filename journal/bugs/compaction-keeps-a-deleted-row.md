# Compaction left a deleted row in a table with versions

**Status:** Fixed in 0.10.0.

**Found by:** the reviewer of the project's admitted faults.

**How it showed:** A row was deleted and made again at a lower version while the follower was down. The old values stayed.

**Cause:** Any gap within `delete.retention.ms` passed.

**Fix:** After a gap that `min.compaction.lag.ms` does not cover, a stale change stops the follower until it has caught up. The feed's note keeps that stop, since a partition judges no change twice.

**Test:** `test_a_stale_row_after_a_compaction_stops_it`.

**Cost:** A change that is merely late stops it too then. Before level 4, a restart passes the stop.
