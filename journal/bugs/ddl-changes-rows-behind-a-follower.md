# Migrations and changes of partitions left a followed table wrong

**Status:** Fixed.

**Found by:** the follow tester.

**How it showed:** A partition that was truncated, dropped, detached, attached or unlogged changed nothing here. Nor did `ALTER COLUMN TYPE
... USING` or a renamed label. A renamed column became null, a new partition without the full identity doubled moved rows, and a deferrable
key lost rows.

**Cause:** The log has no DDL, and the catalog was checked only at the start.

**Fix:** `PgWatch` compares fingerprints of the catalog, and `PgStream` checks each description of the table or a partition in the log.

**Test:** `test_a_change_that_the_log_lacks_stops_it_until_a_new_copy` in `tests/follow/test_postgres_migrations.py`.

**Cost:** That of [the watch on the catalog](../postgres-proofs.md).
