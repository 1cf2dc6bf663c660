# A file with a padded title loads, but cannot be deleted

**Status:** Fixed

**Found by:** the loading fix tester; b4b186c has it too

**How it showed:** With `Report,,` above `item,k,amount`, `table delete --rows` said that a row stands above the header.

**Cause:** A deletion needs only the key's columns, and the title has a value for those.

**Fix:** A body that is refused before its first row of keys, but reads whole as a load, is read as a load.

**Test:** `tests/loading/test_clear_evidence.py`, `test_a_file_with_a_title_can_be_deleted_as_it_was_loaded`

**Cost:** None for other bodies.
