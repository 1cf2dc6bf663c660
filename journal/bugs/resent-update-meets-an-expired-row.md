# An update that was sent again after a restore failed if one of its rows had expired

**Status:** Fixed.

**Found by:** the tables tester, at c1e4fcb, as a lead. It was confirmed while [its sibling](resent-writes-meet-a-later-state.md) was tested.

**How it showed:** Two rows were updated during a backup, and one expired later. In the restored cluster the update got `409 row_missing`, and the other row kept its old values.

**Cause:** The new cluster expired rows by today's time, before the writes that needed them had been sent again.

**Fix:** Under the [one rule for the time after a restore](../time-after-a-restore.md), no row expires until `accept-time`, or for seven days.

**What failed:** In 0.4.0 the cluster's time went on from the backup's. It still advanced past rows that updates needed, and it [lost inserts](resent-insert-meets-a-row-that-had-expired.md).

**Test:** `test_an_update_can_be_sent_again_though_one_of_its_rows_has_expired_since_the_backup`, and its sibling `..._since_the_restore`. That one used to imitate a slow resending by setting the time, which now ends the hold, so it lets the time pass instead.

**Cost:** See that entry.

**Since:** Tests named here were removed in ea997dd1, when [the archive](../archive.md) replaced sending writes again, and `tests/archive/` and `tests/backups/` test restores.
