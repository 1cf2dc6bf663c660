# A follower misses a new type that needs no rewrite

**Status:** Fixed.

**Found by:** the reviewer of the PostgreSQL fixes.

**How it showed:** After `timestamp` became `timestamptz`, two equal rows differed by an hour.

**Cause:** The fingerprint had no type.

**Fix:** It has the function that spells the column's values. `varchar` and `text` count as one. The log names the type of each value, so a
change that was undone shows too. A domain that has been dropped since is known by the name of its base, which the log has. Any other
dropped type stops the follower.

**Test:** `test_a_type_that_spells_the_same_bytes_otherwise_stops_it` in `tests/follow/test_postgres_migrations.py`, and `type_and_back`,
`dropped_type_and_back` and `dropped_domain` in `tests/follow/test_postgres_backlogs.py`.

**Cost:** Four bytes of the note for each column.
