# A new log that begins with all rows of its predecessor loses them

**Status:** Open

**Found by:** reading the fix of [a like bug](new-log-is-taken-for-a-copy.md)

**How it showed:** After a log with one row, the next one opened with an equal row, which was dropped with status 0.

**Cause:** In a table without a key, a file that begins with all loaded rows of its name has grown.

**Fix:** None has been tried.

**Test:** `test_a_new_log_may_begin_with_all_rows_of_the_last`, which is expected to fail.
