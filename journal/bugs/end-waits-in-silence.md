# `--end` waited in silence and without bound for PostgreSQL

**Status:** Fixed in 0.10.0.

**Found by:** the reviewer of [the fix that caused it](dropped-publication-fails-an-update.md).

**How it showed:** `--end` hung behind a long write to any table of the database, or an autovacuum. So did a copy without a spare slot.

**Cause:** It waited for all writers, and its waits for the table's lock were too short to cancel an autovacuum.

**Fix:** It waits only for writers of the publication's tables and their partitions, asks for the lock as long as `CREATE PUBLICATION` does, and names each process. After 30 s it ends, and prints the statement that drops the publication. A copy without room drops only the slot.

**Test:** `test_the_end_waits_for_no_write_of_another_table`, `test_the_end_says_whom_it_waits_for`.

**Cost:** A publication can outlast `--end`. It holds no log.
