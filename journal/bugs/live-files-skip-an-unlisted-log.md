# `--live-files` loses a partition value where S3 forbids listing the log

**Status:** Fixed, as is the case of a role that [cannot see that there is a log](forbidden-listing-hides-a-delta-table.md).

**Found by:** reading [an earlier fix](live-files-lose-a-partition-value.md).

**How it showed:** A value that only the log has was stored as null.

**Cause:** `check_remote` passed a file if it could not list or read the log.

**Fix:** A log that may not be listed is read by name: the checkpoint of `_last_checkpoint`, and then each next commit. If it may not be read either, a file in a folder that names no column, such as `Xq/`, is refused.

**Test:** `test_live_files_lose_no_value_of_a_log_that_may_not_be_listed`, `test_live_files_lose_no_value_of_a_log_that_may_not_be_read` and `test_a_checkpoint_is_found_by_name`.

**Cost:** One more request for each commit. A table with random prefixes needs the right to read its log, even if it has no partitions.
