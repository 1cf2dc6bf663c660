# An insert that is sent again is lost if the restored cluster was stopped after the restore

**Status:** Fixed.

**Found by:** the operator tester, at d0bcc98.

**How it showed:** A backup is restored into a standby, which is then stopped until it is needed. Meanwhile a row expires in the old cluster, and its key is inserted anew under `on_conflict=skip`. The standby is started and the steps 5 and 6 are followed. The insert gets `"skipped": 1`, and `accept-time` then expires the old row, so the key has no row at all. If the standby keeps running, the row is stored.
It breaks D1 across a restore, and operations.md ("a row that would have expired by today ... keeps out no row").

**Cause:** That of [the spare cluster](resent-insert-is-lost-in-a-spare-cluster.md), with the stop on the other side of the restore. Rows were overdue by the catalog's time, which stands still during a stop.

**Fix:** During the hold, a write judges rows by the later of that time and the one that more than half of the nodes' clocks have reached. Expiry and the end of the hold still go by the catalog's time.

**Test:** `test_a_restored_cluster_starts_again_with_later_clocks` in `tests/test_restore_beside_a_fast_clock.py`.

**Cost:** If most clocks jump ahead during the hold, rows that are due by those clocks count as overdue, and give way to later inserts of their keys. No node can tell that from a stop, so the test's case `wrong_clocks` is
expected to fail. A stopped standby needs no fault, and so is the one that is served. During the hold, a node that has just started also answers inserts into tables with a retention with `503 time_unknown`, until it has heard the time in a sweep.

**What cannot be fixed:** A row is due at 11:00. The nodes stop at 10:00, and start with clocks that show 12:00. An insert of the row's key then comes under `skip`. If it is 12:00, the row has expired and the insert must be stored.
If it is 10:01, it must be skipped. The disks, the clocks and the request are the same. Nor does it help if the nodes keep running: a machine that was suspended, or that started with a slow clock, sees the time of day jump
ahead of its monotonic clock just as a wrong one does.

**Since:** Tests named here were removed in ea997dd1, when [the archive](../archive.md) replaced sending writes again, and `tests/archive/` and `tests/backups/` test restores.
