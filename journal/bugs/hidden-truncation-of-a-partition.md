# A follower misses the truncation of a partition that another statement hides

**Status:** Open.

**Found by:** reading [the watch on the catalog](../postgres-proofs.md).

**How it showed:** A row stays here, and the follower is current. One transaction truncates the whole table, fills it, and truncates a
partition. Or a partition is truncated and put through `VACUUM FULL` between two looks, and the statistics never counted its rows or were reset.

**Cause:** PostgreSQL publishes no truncation of a partition through its root, and the catalog shows only the last new file.

**Fix:** None yet. The counts of inserted and deleted rows catch only the usual case of the second kind. A publication of the partitions
themselves has these truncations, but every existing publication would have to change.

**Test:** `test_a_hidden_truncation_of_a_partition_stops_it` in `tests/follow/test_open_postgres_bugs.py`, expected to fail.
