# Parquet floats, old dates and removed files are misread

**Status:** Fixed

**Found by:** the `loading` tester, the `outside` tester and the `edges` tester, at b4b186c

**How it showed:** 100000 became `1e+05`, coarse floats were taken, `--null=nan` emptied text, Spark's year 1 moved by two days, and a Delta
folder brought back deleted rows.

**Cause:** The converter used the shortest spelling, and read neither the file's marks nor its surroundings.

**Fix:** Floats are spelled in full and checked first. The others are refused. Spark's INT96 is an instant.

**Test:** `tests/loading/test_misreadings.py`, `test_parquet_values_keep_their_meaning`, `test_early_days_of_sparks_old_calendar_are_refused` and
`test_the_files_of_a_delta_table_are_refused`

**Cost:** A whole 32-bit float above 2^24 with more than six digits is refused as an integer.
