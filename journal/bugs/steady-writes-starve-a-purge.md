# Steady writes on a starved node kept a purge from ending

**Status:** Fixed

**Found by:** a run of the erasure tests on a busy machine.

**How it showed:** `table purge` failed again and again with "it still waits for a checkpoint of group 25".

**Cause:** A purge waited for a moment at which no checkpoint of the group was due. Under writes with small blocks, the next one always was.

**Fix:** It also goes on once the checkpoints that it needs have finished.

**Test:** `test_a2_a_purge_takes_deleted_rows_off_every_disk_and_keeps_all_others`, run eight at a time on four cores. Before, 8 of 10 runs failed, and afterwards none of 8. No test shows it on an idle machine.

**Cost:** None.
