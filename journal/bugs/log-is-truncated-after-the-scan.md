# A follower stops if a log is copied and truncated just after its scan

**Status:** Fixed

**Found by:** `test_the_table_has_what_the_logs_have`, once, on a busy machine.

**How it showed:** The follower stopped with "it is older than log.csv, which is loaded".

**Cause:** The scan saw no copy yet, and the log kept its inode. So the new log was read and sent before the last rows of the old one.

**Fix:** Where order counts, the folder is listed again after a fresh file has been read from its start. If an older file has appeared, the batch waits for the next scan.

**Test:** `test_a_log_may_be_truncated_between_a_scan_and_its_reading`.

**Cost:** One more listing for each such batch.
