# After a restore, rows that a longer retention had saved expired before that change was sent again

**Status:** Fixed in part

**Found by:** the `operator` tester, at d7bdfce.

**How it showed:** A retention was removed after the backup. In the restored cluster the change was sent again 16 s after the restore, and a row that it had saved was gone by then.

**Cause:** The time of expiry ran on from the backup's at once.

**Fix:** It [stands still](../time-after-a-restore.md) until `accept-time`, or for seven days.

**Test:** `tests/test_longer_retention_sent_again.py`.

**Cost:** See that entry.

**Since:** Tests named here were removed in ea997dd1, when [the archive](../archive.md) replaced sending writes again, and `tests/archive/` and `tests/backups/` test restores.
