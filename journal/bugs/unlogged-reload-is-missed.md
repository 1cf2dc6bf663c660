# A follower misses an unlogged load after a truncation

**Status:** Fixed.

**Found by:** the reviewer of the second fixes.

**How it showed:** One transaction ran `TRUNCATE`, `SET UNLOGGED`, a load and `SET LOGGED`, on a partition, or on a table without long
values under a publication of all tables. The table here was empty and current.

**Cause:** The logged truncation explains every new file of its transaction, as in [a hidden
truncation](hidden-truncation-of-a-partition.md).

**Fix:** The count of rows shows what an unlogged spell has added or removed. Rows that were written before the command that gave the
partition its file show the rewrite itself. A spell that keeps the number of rows would still pass if every row has been locked since, or
the role may not read `xmin`.

**Test:** `unlogged_reload` and `unlogged_update` in `tests/follow/test_postgres_backlogs.py`.

**Cost:** A scan of each partition after a truncation.
