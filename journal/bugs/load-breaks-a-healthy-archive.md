# A large load outruns a healthy archive

**Status:** Open.

**Found by:** the upgrade tester.

**How it showed:** After a load of 800 MB, `status` reported a gap, and the times of the load could not be restored.

**Cause:** By reading, the logs are cut at `log_keep_bytes` wherever the archive is, and a round moves only 2 MiB from each host.

**Fix:** None has been tried.

**Test:** `tests/archive/test_open_archive_bugs.py`.

**Cost:** None.
