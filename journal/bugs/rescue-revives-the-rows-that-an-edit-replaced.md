# After a rescue, a table kept rows of both versions of an edited file

**Status:** Fixed in 0.9.0. [A rescue closes each table to its files](../a-name-is-one-file.md#after-a-rescue), whatever level made the edit, and `--if-changed=edited` has gone. See `test_rows_whose_deletion_was_undone_do_not_outlast_a_replacement`. The rest of this page describes 305858cc.

**Found by:** the tester of the fixes to rescues and archives.

**How it showed:** A file of 200 rows was replaced with `--if-changed=edited`, and a rescue undid that in two partitions. After `--resend` the table had 239 rows, and deleting the source left 39.

**Cause:** The old id left the record with the edit, so nothing could find its rows.

**Fix:** The record keeps the tickets of the last 256 versions that it has replaced. The first load or deletion of the source after a rescue deletes their rows again.

**Test:** `test_rows_that_an_edit_had_replaced_do_not_outlast_the_repair`.

**Cost:** 16 bytes of the record for each edit, and one scan of the table for each after a rescue.
