# An insert that was sent again was lost if the restored cluster had been stopped before the restore

**Status:** Fixed.

**Found by:** the tester of the storage fixes, at 098f4d9.

**How it showed:** A spare cluster was formed, stopped, and started when it was needed. An insert under `on_conflict=skip` was kept out by a row that had expired since the backup.

**Cause:** Rows are overdue by the catalog's time, which stands still while a cluster is stopped.

**Fix:** The last step of a restore raises that time to the earlier of the command's clock and the node's. The hold keeps that from expiring any row.

**Test:** `test_an_insert_is_sent_again_to_a_spare_cluster_that_had_been_stopped` in `tests/test_inserts_after_a_restore.py`.

**Cost:** One more field in that step's entry, within format 6 of the catalog.

**Since:** Tests named here were removed in ea997dd1, when [the archive](../archive.md) replaced sending writes again, and `tests/archive/` and `tests/backups/` test restores.
