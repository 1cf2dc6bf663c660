# A follower's read of a row deadlocks a migration

**Status:** Fixed.

**Found by:** the reviewer of the PostgreSQL fixes.

**How it showed:** While rows with long texts moved, PostgreSQL cancelled a migration that locked a partition and then altered the table.

**Cause:** The read held the table's lock and waited for the partition's without a limit.

**Fix:** Like a look at the catalog, it gives up after 50 ms and tries again.

**Test:** `test_a_migration_meets_no_deadlock_with_the_read_of_a_row` in `tests/follow/test_postgres_server.py`.

**Cost:** After a lock, the read comes up to half a second later.
