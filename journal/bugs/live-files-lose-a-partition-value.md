# `--live-files` stores null for a partition value that only the Delta log has

**Status:** Open.

**Found by:** a tester of the fixes.

**How it showed:** A file in `Xq/` had the value FR in the log. The load stored null, without an error.

**Cause:** The option skips the refusals of Delta tables that need their log, in `file_options.cc`.

**Fix:** None has been tried. Load an export.

**Test:** `test_live_files_lose_no_partition_value`, expected to fail.

**Cost:** None.
