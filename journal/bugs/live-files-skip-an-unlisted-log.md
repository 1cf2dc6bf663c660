# `--live-files` loses a partition value where S3 forbids listing the log

**Status:** Open.

**Found by:** reading [an earlier fix](live-files-lose-a-partition-value.md).

**How it showed:** A value that only the log has was stored as null.

**Cause:** `check_remote` passes a file if it may not list or read the log.

**Fix:** None has been tried. A log that may be read could be walked by name. For one that may not, the only rule left would refuse every Delta table under that role.

**Test:** `test_live_files_lose_no_value_of_a_log_that_may_not_be_listed`, expected to fail.
