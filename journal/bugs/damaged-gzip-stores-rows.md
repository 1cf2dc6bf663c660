# A damaged gzip file leaves wrong rows in the table

**Status:** Fixed

**Found by:** the `usage` tester, at b4b186c

**How it showed:** With one flipped bit, all pieces but the last were stored before the checksum failed.

**Cause:** The checksum stands at the end of the file.

**Fix:** Nothing is sent before every file has been read through; see [the advised option](advised-option-doubles-rows.md).

**Test:** `tests/loading/test_load_advice.py`, `test_a_damaged_gzip_file_stores_nothing`

**Cost:** As there.
