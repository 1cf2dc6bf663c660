# A new log that begins with all rows of its predecessor loses them

**Status:** Fixed in 0.9.0. [A name is one file](../a-name-is-one-file.md). That rests on the user's word: a name that is reused for a file with all of its old rows still reads as growth, unless the old file is loaded beside it. See `test_the_first_repeat_of_a_log_is_kept`. The rest of this page describes 305858cc.

**Found by:** reading the fix of [a like bug](new-log-is-taken-for-a-copy.md)

**How it showed:** After a log with one row, the next one opened with an equal row, which was dropped with status 0.

**Cause:** In a table without a key, a file that begins with all loaded rows of its name has grown.

**Fix:** By [one rule](../alike-logs.md), the load stops and asks if the loaded file has been moved or packed, or if another log is known to open with all of its rows. It also finds a renamed file in the log's folder that it was not given.
At first such a file was taken for new, which [doubled rows](file-only-looks-rotated.md).

**Test:** `test_a_new_log_may_begin_with_all_rows_of_the_last`, `test_a_file_that_grows_by_being_replaced_is_no_new_log`, and `test_the_first_repeat_of_a_log_is_kept`, which is expected to fail.

**Cost:** It needs level 2, and a record that was written at that level.

**What is left:** The first log that repeats all rows of another, if that was copied and truncated, or has gone unseen. It leaves the same files as `cp` and an append, or as rsync, so to ask would stop every ordinary copy or growth.
A log that is truncated without a copy and outgrows the same rows is never told from one that was appended to.
