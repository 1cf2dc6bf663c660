# Small updates of wide rows, and small writes to many tables, took a node past its memory at every start

**Status:** Fixed.

**Found by:** the `storage` and `stress` testers, at b4b186c.

**How it showed:** 25 updates of 30 KB took a node of 1 GiB to 1.5 GiB. So did 80 tables with a few rows in each of 1,200 partitions.

**Cause:** A batch for apply was cut by the size of its entries, and the budget of new rows was checked only when a block had changed.

**Fix:** Apply counts the memory tables that it allocates. Over `new_rows_bytes` it wakes the upkeep, and over twice that it ends its batch,
and gets no entry until a checkpoint has been tried.

**Test:** `UnsavedRows.*`.

**Cost:** A partition's calls wait for its checkpoint while the node holds over twice `new_rows_bytes`.
