# A grown file brought an erased row back

**Status:** Fixed

**Found by:** the known-bugs tester

**How it showed:** In a table with a key, a purged row returned with the next load.

**Cause:** `load` ignored the record's position where rows have keys.

**Fix:** Under `reject` and `skip`, a file that begins with its loaded bytes and has the same options sends only its new rows. `replace` and `update` ask for the file's values, and still send all.

**Test:** `test_a_grown_file_brings_no_erased_row_back`

**Cost:** To bring deleted rows back, or to find conflicts with loaded ones, takes `--resend`.
