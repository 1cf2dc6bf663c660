# The repair after a rescue stops if a disk that was declared lost boots once

**Status:** Fixed

**Found by:** the tester of the last fixes, at f7a5004. It is what [that fix](no-repair-after-declare-lost.md) leaves.

**How it showed:** Two disks of three were declared lost, and one node was then started on its old folder. It halted, and in about three runs of four 30 of 37 groups stayed on one replica. If it booted right after the command, some groups stayed without a majority. No row was lost.

**Cause:** By reading: its join commits before it halts, and takes the disk out of the catalog's `lost`, so the planner counts it as a voter again.

**Until 0.6.0:** It had no fix. Repeating `declare-lost` starts the repair again.

**Fix:** Before a lost disk joins, it asks every running node whether a group there has gone on without it, and halts if one has. The question also counts as a sign of life, so no rescue can slip in between the answer and the join.

**Test:** `tests/rescues/test_lost_disk_that_boots.py`, and `Rescue.IsNotTakenBackByALostDiskThatBoots`, which needs no race.

**Cost:** A disk that was declared lost by mistake joins only once it reaches every running node.
