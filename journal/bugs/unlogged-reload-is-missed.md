# A follower misses an unlogged load after a truncation

**Status:** Open.

**Found by:** the reviewer of the second fixes.

**How it showed:** One transaction ran `TRUNCATE`, `SET UNLOGGED`, a load and `SET LOGGED`, on a partition, or on a table without long
values under a publication of all tables. The table here was empty and current.

**Cause:** The logged truncation explains every new file of its transaction, as in [a hidden
truncation](hidden-truncation-of-a-partition.md).

**Fix:** None yet.

**Test:** `unlogged_reload` in `tests/follow/test_open_postgres_bugs.py`, expected to fail.
