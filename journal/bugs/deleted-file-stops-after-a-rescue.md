# After a rescue, a deleted file with keys counts as having lost its record

**Status:** Fixed in 0.9.0. [A rescue closes each table to its files](../a-name-is-one-file.md#after-a-rescue), which is one stop for each table. See `test_a_file_that_was_deleted_before_a_rescue_is_new`. The rest of this page describes 305858cc.

**Found by:** the tester of the loading fixes.

**How it showed:** After a load, `table delete --rows` and a rescue that lost nothing, the next load stopped and asked for `--resend`.

**Cause:** A deletion leaves the [traces](load-after-a-rescue-revives-keys.md), and a trace without a record is taken for a lost record.

**Fix:** None was built. A deletion would have to remove them, which changes its entry. Taking a file for new if all its rows are missing would bring erased rows back when its record really was lost, which is worse than the stop.

**Test:** `test_a_file_that_was_deleted_before_a_rescue_is_new`, which is expected to fail.
