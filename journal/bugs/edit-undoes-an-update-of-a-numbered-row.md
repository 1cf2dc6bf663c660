# An edit undoes an update if the file has `_row`

**Status:** Fixed

**Found by:** the reviewer of the fixes of `load`

**How it showed:** `--if-changed=edited` gave status 0, and the updated value was gone.

**Cause:** `has_changed_rows_of` cannot tell which numbers the file brought, so it cannot compare the hashes, and answers no.

**Fix:** The nodes hash such a source a second time, with `_row`. Unless one of the hashes is that of the record, the edit is refused.

**Test:** `test_an_edit_undoes_no_update_of_a_row_that_brought_its_number`

**Cost:** One more scan, and a field of level 2 in `SweepSource`. A source in which only some rows have `_row` must be deleted before its correction.
