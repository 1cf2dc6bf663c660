# A new log that begins with all rows of its predecessor loses them

**Status:** Fixed in part

**Found by:** reading the fix of [a like bug](new-log-is-taken-for-a-copy.md)

**How it showed:** After a log with one row, the next one opened with an equal row, which was dropped with status 0.

**Cause:** In a table without a key, a file that begins with all loaded rows of its name has grown.

**Fix:** A record has the inode, birth and time of its file. Under `--if-changed=rotated`, a file is the next log if the loaded one has turned up under another name, by its inode, or if it is packed by its time.

**Test:** `test_a_new_log_may_begin_with_all_rows_of_the_last`, `test_a_file_that_grows_by_being_replaced_is_no_new_log`

**Cost:** It needs level 2, and a record that was written at that level.

**What is left:** Two cases leave the same files as a growth, so no rule can tell. If no load sees the old log, the new one is like a file that rsync has extended. And if a log is copied and truncated with no row beyond the loaded ones, and then outgrows them, it is like one that was copied and appended to.
