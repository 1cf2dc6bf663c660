# A follower misses a new type that needs no rewrite

**Status:** Open for a change that is undone between two looks. Otherwise fixed.

**Found by:** the reviewer of the PostgreSQL fixes.

**How it showed:** After `timestamp` became `timestamptz`, two equal rows differed by an hour.

**Cause:** The fingerprint had no type.

**Fix:** It has the function that spells the column's values. `varchar` and `text` count as one. A type that is changed and changed back
between two looks is not seen.

**Test:** `test_a_type_that_spells_the_same_bytes_otherwise_stops_it` in `tests/follow/test_postgres_migrations.py`. What is open is a case
of `test_a_change_between_two_looks_stops_it`, expected to fail.

**Cost:** Four bytes of the note for each column.
