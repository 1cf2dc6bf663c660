# A grown file without a claim was refused because another write was under way

**Status:** Fixed.

**Found by:** the tester of the loading fixes, at 098f4d9.

**How it showed:** Beside a stream of inserts, some files of an earlier release got `same_start` when they grew.

**Cause:** Partitions are scanned at different moments, so a row of a write could be seen without the row before it, and counted as changed.

**Fix:** A row is a doubt only if it has no predecessor in four looks over a second.

**Test:** `tests/test_doubt_beside_other_writes.py`.

**Cost:** A refusal for a doubt takes a second and three more scans. A write that stays incomplete for longer still causes one.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
