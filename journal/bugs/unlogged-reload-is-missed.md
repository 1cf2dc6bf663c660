# A follower misses an unlogged load after a truncation

**Status:** Fixed.

**Found by:** the reviewer of the second fixes.

**How it showed:** One transaction ran `TRUNCATE`, `SET UNLOGGED`, a load and `SET LOGGED`, on a partition, or on a table without long
values under a publication of all tables. The table here was empty and current.

**Cause:** The logged truncation explains every new file of its transaction, as in [a hidden
truncation](hidden-truncation-of-a-partition.md).

**Fix:** The count of rows shows what an unlogged spell has added or removed. Rows that were written before the command that gave the
partition its file show the rewrite itself. The first of them is asked even if it is locked. A role that may not read `xmin` has no such
proof, and stops. Only an update of every row that is rolled back or still open, from a later command of its transaction than the rewrite
was, erases the proof.

**Test:** The `unlogged_*` cases and `test_a_role_with_some_columns_misses_no_unlogged_update` in `tests/follow/test_postgres_backlogs.py`.

**Cost:** A scan of each partition after a truncation. If a partition is new or has no column for long values, a truncation and reload
needlessly stops a role without `SELECT` on the whole table. So may an update of the first row that is open or rolled back at the next look.
