# Logs that are only renamed lose opening rows

**Status:** Fixed in 0.9.0. [A name is one file](../a-name-is-one-file.md), so a renamed log is refused, and dated ones keep their openings. See `test_renamed_logs_keep_their_openings`. The rest of this page describes 305858cc.

**Found by:** the tester of the fixes of `load`

**How it showed:** Rows were lost with status 0 after an opening of 17 rows, after three quiet logs, and in the first load of a folder whose oldest log is quiet.

**Cause:** Only files that were planned earlier could show that rows are an opening, and only by the 16 beginnings in their records.

**Fix:** A plan notes the rows by which alone it took a file for a copy. If at its end a record, or any file of another source, begins with them, it is made again and asks.

**Test:** `test_renamed_logs_keep_their_openings`, whose cases `rwl`, `wrl` and `rrl` are expected to fail.

**Cost:** More questions about quiet logs, and a second plan then.

**What is left:** A first load of quiet logs and at most one other, in any order, has the same rows as backups beside a grown file, and under rsync the same inodes and times. To ask would stop those. Of the orders of up to five sales, rotations and loads before a last load, with openings of 1 and of 17 rows, only such first loads lost rows.
An opening of more than 16 rows is known only if the same command reads another log with it from its start, and a later command cannot undo what an earlier one took for a copy.
