# Three harmless migrations stop a follower of PostgreSQL

**Status:** Fixed.

**Found by:** the reviewer of the PostgreSQL fixes.

**How it showed:** It asked for `--copy-again` after `ADD PRIMARY KEY USING INDEX`, after empty tables were attached in another order than
they were made, and when a column that had been null since the copy was added here and then got a value there.

**Cause:** The key's id changed from the index's to the constraint's. A partition counted as known by its id alone. Only a column added
after the copy counted as blank.

**Fix:** Both ids stand for the key. A partition whose link is newer than the last look is new, if the others then match the hash. The copy
notes which other columns have no values.

**Test:** `test_a_harmless_change_stops_nothing` and `test_a_column_without_values_at_the_copy_can_be_followed_later` in
`tests/follow/test_postgres_migrations.py`.

**Cost:** One more scan of the source at each copy, if it has columns that are not followed.
