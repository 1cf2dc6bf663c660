# A column that is filled and then renamed to a name here stays null

**Status:** Fixed.

**Found by:** the reviewer of the second fixes.

**How it showed:** An empty column that the table here lacks got values, and then the name of a column here. That stayed null, and the
follower was current.

**Cause:** A column that was once empty was trusted to have all its values in the log, but they were there under another name.

**Fix:** A column whose row of the catalog has changed when it is first followed must have no values. For a new one, the log must have no
value where it may have stood, unless under the name of an older column.

**Test:** `test_a_filled_column_that_takes_a_name_here_stops_it` in `tests/follow/test_postgres_migrations.py`, and
`added_filled_and_renamed` in `tests/follow/test_postgres_backlogs.py`.

**Cost:** A needless stop if an empty column is first renamed or altered and then filled, both just before the look that begins to follow
it. The note has hashes of the last 32 names.
