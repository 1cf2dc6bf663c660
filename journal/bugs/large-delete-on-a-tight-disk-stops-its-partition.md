# Deleting a large key on a tight disk stops its partition

**Status:** Fixed for the leader's disk, and from `upgrade finish` on for its followers'. Open for a node that is down, and for several such deletes at once.

**Found by:** the tester of the fixes of swaps.

**How it showed:** With 300 MiB free, the delete of a key of 24 million rows was committed and could not be applied. The replica started again and again, its other tables got `503`, and so did a drop.

**Cause:** The entry has a few bytes, and was weighed as such. Its versions take about 17 bytes a row, and as much again in the checkpoint.

**Fix:** The leader counts the key's rows before it proposes the entry, and refuses it with `disk_full` unless 40 bytes for each are free beyond the reserve. It then asks the followers for their free bytes. See `DeletionRoom`.

**Test:** `tests/disks/test_large_delete.py`, where the case of a stopped node is an expected failure.

**Cost:** In a table with versions and over 65,536 rows in the partition, the delete of a key counts its rows on another thread first. If it has that many itself, it waits for the followers, and for 1 s if one is silent. On a tight disk, a large key must be deleted in parts.

**What failed:** Nothing was built for the rest. To wait for a node that is down would hold up an erasure for as long.
