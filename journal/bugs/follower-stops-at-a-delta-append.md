# `follow` stopped at the first append to a Delta table

**Status:** Fixed.

**Found by:** the clients tester.

**How it showed:** It said that a live file may hold deleted rows.

**Cause:** The log was read once in a process. And every writer puts a file in place before its commit.

**Fix:** It is read again when its folder has changed or its next commit is there. A file that the log does not name is left out until it does,
and holds no other back, since its commit may never come.

A compaction's new file would then be loaded beside the old ones. So the follower stops, before it sends more, once a loaded file is no longer live.

**Test:** `test_a_follower_takes_later_commits`, `test_a_follower_waits_for_a_files_commit`, `test_a_follower_stops_when_a_loaded_file_is_rewritten`.

**Cost:** Two more `stat` calls for each file of a Delta table in each scan. Each commit has the checkpoint read again.
