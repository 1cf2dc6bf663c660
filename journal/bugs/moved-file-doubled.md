# A moved file was stored again under other options

**Status:** Fixed

**Found by:** the known-bugs tester

**How it showed:** With another `--timezone`, a renamed file of 100 rows left 200.

**Cause:** Sources were sought only by the first row as it is read now.

**Fix:** `load` compares a new file with the bytes of all sources that had other options.

**Test:** `test_a_moved_file_is_not_doubled_by_other_options`

**Cost:** A load with a new file without a key lists the table's records. A follower does not, so it has no such check.
