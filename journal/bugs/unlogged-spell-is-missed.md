# A follower misses the changes of a table that was unlogged for a while

**Status:** Fixed.

**Found by:** the reviewer of the PostgreSQL fixes.

**How it showed:** With a publication of all tables or of a schema, `SET UNLOGGED`, a load and `SET LOGGED` left the table wrong and
current.

**Cause:** A plain table's new file counted only if a followed column had been altered. PostgreSQL refuses `SET UNLOGGED` only where a
publication names the table.

**Fix:** Under such a publication any rewrite is a break. A new table of long values shows it. A table without one is judged like a
partition, with [the same gap](hidden-truncation-of-a-partition.md).

**Test:** `test_a_spell_without_a_log_stops_it` in `tests/follow/test_postgres_migrations.py`.

**Cost:** Under such a publication, a rewrite for another column stops the follower too, and a table without long values shares the
[needless stops](needless-stops-of-a-postgres-follower.md) of partitions.
