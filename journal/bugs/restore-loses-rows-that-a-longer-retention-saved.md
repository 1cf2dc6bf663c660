# After a restore, rows that a longer retention had saved expired before that change was sent again

**Status:** Fixed

**Found by:** the `operator` tester, at d7bdfce.

**How it showed:** A retention was removed after the backup. In the restored cluster the change was sent again 16 s after the restore, and a row that it had saved was gone by then.

**Cause:** The time of expiry ran on from the backup's at once.

**Fix:** A restored table [expires nothing](restored-rows-expire-unasked.md) until its schema is put again or `accept-time` is given. An [earlier hold](../time-after-a-restore.md) ended by itself after seven days, and this one has no limit.

**Test:** `test_a_restore_erases_no_row_unasked` in `tests/archive/test_archived_expiry.py`.

**Cost:** See that entry.
