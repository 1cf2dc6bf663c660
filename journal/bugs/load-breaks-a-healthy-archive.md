# A large load outruns a healthy archive

**Status:** Fixed

**Found by:** the upgrade tester.

**How it showed:** After a load of 800 MB, `status` reported a gap, and the times of the load could not be restored.

**Cause:** By reading, the logs are cut at `log_keep_bytes` wherever the archive is, and a round moves only 2 MiB from each host.

**Fix:** A node keeps its log for a reader that has moved on, or been current, in the last ten seconds. No write waits for that part of the log. The oldest entries are read first. A first try failed the test: it kept 16 times `log_keep_bytes`, less than that burst, and read the groups in the order of their ids.

It is bounded by 8 GiB, by half of the free room, and by the entries that could be in memory before. Writes that outrun the archive by more still make a gap, which is reported. Only making writes wait could prevent that, and the manual promises that none does.

**Test:** `test_a_burst_of_writes_leaves_no_gap` in `tests/archive/test_archive_upkeep.py`.

**Cost:** Up to 8 GiB more log on a node during a load, which a restart at that time reads.
