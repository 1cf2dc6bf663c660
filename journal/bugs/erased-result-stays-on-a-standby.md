# An erased result stays in a standby's files

**Status:** Fixed

**Found by:** the tester of the operator's tools.

**How it showed:** The standby missed an erasure and its purge. The answer was in `results/*.sst` after two more.

**Cause:** A fill did not empty a result group. It so also kept results that a rescue of the primary had lost.

**Fix:** The first step of a fill clears the group's records, and marks their ranges for the purge.

**Test:** `test_a_fill_takes_an_erased_result_off_the_disks` in `test_standby_upkeep.py`.

**Cost:** A field of level 4.

**What failed:** Nothing.
