# An export that was switched to a repartitioned cluster had half of the rows, some twice

**Status:** Fixed.

**Found by:** the connectors' tester.

**How it showed:** During an export, a balancer was turned from a cluster with 6 partitions to its restore with 12. The export ended as whole, with 583,020 rows, of which 499,424 were distinct, for 1,000,000.

**Cause:** A request for a page names a partition by its number, and the table by an id that a restore keeps.

**Fix:** [A command keeps to one cluster](load-across-a-restore-loses-rows.md).

**Test:** `test_an_export_does_not_read_on_in_other_partitions` in `tests/backups/test_commands_across_a_restore.py`.

**Cost:** None.
