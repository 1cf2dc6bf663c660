# Deleting a large key on a tight disk stops its partition

**Status:** Fixed for the leader's disk. Open for a follower with less room, and for several such deletes at once.

**Found by:** the tester of the fixes of swaps.

**How it showed:** With 300 MiB free, the delete of a key of 24 million rows was committed and could not be applied. The replica started again and again, its other tables got `503`, and so did a drop.

**Cause:** The entry has a few bytes, and was weighed as such. Its versions take about 17 bytes a row, and as much again in the checkpoint.

**Fix:** The leader counts the key's rows before it proposes the entry, and refuses it with `disk_full` unless 40 bytes for each are free beyond the reserve. It counts only if the whole table would not fit. See `DeletionRoom`.

**Test:** `tests/disks/test_large_delete.py`, where the follower's case is an expected failure.

**Cost:** In a table with versions and over 65,536 rows in the partition, the delete of a key measures the disk on another thread first. On a tight disk, a large key must be deleted in parts.

**What failed:** Nothing was built for the rest. Peers report only whether they are full, and not how many bytes they have.
