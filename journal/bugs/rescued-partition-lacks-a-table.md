# After `declare-lost`, a partition never hears of the tables and columns that its last disk missed

**Status:** Open.

**Found by:** the storage fix tester.

**How it showed:** A table was made while one node was down, and the two other disks of some partitions were then lost. After the declaration, writes to those
partitions got a final `404` for the table, and `status` had no problem. A missed column gives `503 schema_behind`. 0.3.0 does the same.

**Cause:** A `TableJob` is delivered once. Tables are sent again only if the catalog's own group has gone back (`take_tables` in `catalog/reconcile.cc`).

**Fix:** None was attempted. `DeclareLost` could queue a job for every table. A pending job holds up expiry and other changes of its table for as long as
any partition is down, so that needs the simulator and the tests of rescues. A missed drop has the same gap. Any later change of the table mends it.

**Test:** `tests/test_tables_after_a_rescue.py` is expected to fail.

**Cost:** None.
