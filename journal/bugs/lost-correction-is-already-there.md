# After a rescue, a file with keys counts as already there though its replaced values were lost

**Status:** Fixed in 0.9.0. [A rescue closes each table to its files](../a-name-is-one-file.md#after-a-rescue). See `test_lost_values_are_not_called_stored`. The rest of this page describes 305858cc.

**Found by:** the operator tester.

**How it showed:** A file was corrected with `--on-conflict=replace` while a node was down. After `declare-lost`, a plain `load` printed "0 inserted, 100 already there", and 22 rows had the old values.

**Cause:** The [check after a rescue](load-after-a-rescue-revives-keys.md) compares only keys.

**Fix:** None has been tried. It would have to compare the values too, and stop for those that differ, as a later update leaves the same state.

**Test:** `test_lost_values_are_not_called_stored`, which is expected to fail.
