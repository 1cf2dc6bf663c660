# A column that is filled and then renamed to a name here stays null

**Status:** Open for a column that is added, filled and renamed between two looks. Fixed for one that a look saw under its old name.

**Found by:** the reviewer of the second fixes.

**How it showed:** An empty column that the table here lacks got values, and then the name of a column here. That stayed null, and the
follower was current.

**Cause:** A column that was once empty was trusted to have all its values in the log, but they were there under another name.

**Fix:** A column whose row of the catalog has changed when it is first followed must have no values. One that is new since the last look
has no earlier row to compare with.

**Test:** `test_a_filled_column_that_takes_a_name_here_stops_it` in `tests/follow/test_postgres_migrations.py`, and
`added_filled_and_renamed` in `tests/follow/test_open_postgres_bugs.py`, expected to fail.

**Cost:** A needless stop if an empty column is first renamed or altered and then filled, both just before the look that begins to follow
it.
