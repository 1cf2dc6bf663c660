# The rows of tables that inherit from a source were left out

**Status:** Fixed.

**Found by:** the follow tester.

**How it showed:** The table had none of 101 rows.

**Cause:** The copy and the publication say `ONLY`, and nothing looked for heirs.

**Fix:** Such a table is refused, at the start and at each look.

**Test:** `test_a_table_with_heirs_is_refused` in `tests/follow/test_postgres_migrations.py`.

**Cost:** A parent can no longer be followed for its own rows alone.
