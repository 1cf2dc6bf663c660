# A truncation and a new default stopped a follower of PostgreSQL

**Status:** Fixed.

**Found by:** `test_the_table_equals_its_source_or_the_follower_stops`, on a busy machine.

**How it showed:** `TRUNCATE` and `SET DEFAULT` fell between two looks, and the follower asked for `--copy-again`.

**Cause:** An altered column and a new file counted as a rewrite.

**Fix:** They do not if each partition has kept its table of long values, which a rewrite replaces. A table that has none
[still stops it](needless-stops-of-a-postgres-follower.md).

**Test:** `truncated_with_a_new_default` in `tests/follow/test_postgres_backlogs.py`, and `truncated_and_rewritten` for the other side.

**Cost:** None.
