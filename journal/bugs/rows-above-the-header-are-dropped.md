# Rows above the header are dropped

**Status:** Fixed

**Found by:** the `usage` tester, at b4b186c

**How it showed:** Joined or sorted exports lost up to 49 rows, with exit status 0.

**Cause:** Only a wholly valid row was refused there.

**Fix:** A line above the header is refused if it names two columns, or if its fields look like the columns' values under any delimiter, one
bad value included (`CsvShapes`). `load` says how many lines it took for a title.

**Test:** `tests/loading/test_misreadings.py`, `test_a_doubtful_file_is_refused`

**Cost:** A title that fills every column may be refused.
