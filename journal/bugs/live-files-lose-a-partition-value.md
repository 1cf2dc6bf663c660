# `--live-files` stores null for a partition value that only the Delta log has

**Status:** Fixed.

**Found by:** a tester of the fixes.

**How it showed:** A file in `Xq/` had the value FR in the log. The load stored null, without an error.

**Cause:** The option skips the refusals of Delta tables that need their log, in `file_options.cc`.

**Fix:** The option now vouches only for the rows. The log's partition columns and mapping are checked with it too, also in S3.

**Test:** `test_live_files_lose_no_partition_value`, `test_live_files_in_s3_lose_no_partition_value`,
`test_a_partition_value_that_only_a_checkpoint_has_is_not_lost`.

**Cost:** With the option the log is read, and a damaged one fails the load. If S3 forbids reading it, the file is loaded unchecked, as before.
