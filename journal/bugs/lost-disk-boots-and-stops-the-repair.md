# The repair after a rescue stops if a disk that was declared lost boots once

**Status:** Open.

**Found by:** the tester of the last fixes, at f7a5004. It is what [that fix](no-repair-after-declare-lost.md) leaves.

**How it showed:** Two disks of three were declared lost, and one node was then started on its old folder. It halted, and in about three runs of four 30 of 37 groups stayed on one replica. If it booted right after the command, some groups stayed without a majority. No row was lost.

**Cause:** By reading: its join commits before it halts, and takes the disk out of the catalog's `lost`, so the planner counts it as a voter again.

**Fix:** None was tried. Repeating `declare-lost` starts the repair again.

**Test:** `tests/test_lost_disk_that_boots.py` is expected to fail. The mark is not strict, since it takes a race.

**Cost:** None.
