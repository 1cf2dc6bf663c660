# Compaction left a deleted row in a table with versions

**Status:** Fixed in 0.10.0.

**Found by:** the reviewer of the project's admitted faults.

**How it showed:** A row was deleted and made again at a lower version while the follower was down. The old values stayed.

**Cause:** Any gap within `delete.retention.ms` passed.

**Fix:** After a gap that `min.compaction.lag.ms` does not cover, a stale change stops the follower until it has caught up. A gap at a partition's end, such as a commit's marker, does not count, as only a later message displaces one. The feed's note keeps that stop, since a partition judges no change twice.

**Test:** `test_a_stale_row_after_a_compaction_stops_it`.

**Cost:** A change that is merely late stops it too then. Before level 4, a restart passes the stop.

**What failed:** Letting a mere repeat through. After a gap, the stored version 3 and an update to 2 are all that is left both of a repeat and of a delete, an insert and an update. Kafka's client does not say whether a missing offset was a transaction's marker. So three tests of repeats in `test_kafka_compaction.py` pass `--skip-lost`.
