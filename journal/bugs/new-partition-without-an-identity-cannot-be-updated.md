# A follower's publication stops the updates of a new partition that has no primary key

**Status:** Fixed in 0.9.0: a partitioned table needs a primary key, which new partitions inherit, and is refused before it is published. See `test_a_new_partition_without_a_primary_key_can_be_updated` in `tests/follow/test_postgres_server.py`.

**Found by:** the follow tester, who inferred it.

**How it showed:** PostgreSQL refuses `UPDATE` in a new partition of a followed table without a primary key, and names the statement that
mends it: `ALTER TABLE ... REPLICA IDENTITY`.

**Cause:** A partition does not inherit the replica identity, and any publication of updates demands one.

**Fix:** None yet. A follower cannot act in the transaction that makes the partition, and to refuse such tables would stop some that work.

Two publications were tried in SQL: the root for inserts, and the known partitions for all changes. The new partition could then be updated,
but the log had its insert and no trace of its update. So the follower would have to stop at every partition that gets a row before the next
look, also one that has an identity.

**Test:** `test_a_new_partition_without_a_primary_key_can_be_updated` in `tests/follow/test_open_postgres_bugs.py`, expected to fail.
