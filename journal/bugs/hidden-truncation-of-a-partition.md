# A follower misses the truncation of a partition that another statement hides

**Status:** Fixed.

**Found by:** reading [the watch on the catalog](../postgres-proofs.md).

**How it showed:** A row stays here, and the follower is current. One transaction truncates the whole table, fills it, and truncates a
partition. Or a partition is truncated and put through `VACUUM FULL` between two looks, and the statistics never counted its rows or were reset.

**Cause:** PostgreSQL publishes no truncation of a partition through its root, and the catalog shows only the last new file.

**Fix:** The note has the number of rows that the log accounts for. After a new file without an old row, the follower counts the source, and
stops if the two differ.

**Test:** `hidden_by_a_truncation` and `hidden_by_a_vacuum` in `tests/follow/test_postgres_backlogs.py`.

**Cost:** A `count(*)` of the source before each copy, after each such file, and at each start before `upgrade finish`.
