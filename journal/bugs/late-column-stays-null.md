# A column that was followed late, or added with a default, stayed null

**Status:** Fixed.

**Found by:** the known-issues tester.

**How it showed:** The fees were 202 there and 2 here.

**Cause:** The follower did not know which columns it had copied.

**Fix:** The fingerprint lists them. Another one is taken up only if it has no values, or the log still brings them all.

**Test:** `test_a_new_column_with_old_values_stops_it` in `tests/follow/test_postgres_migrations.py`.

**Cost:** One scan of the source when an old column of it is added here.
