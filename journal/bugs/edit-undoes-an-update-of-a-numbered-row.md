# An edit undoes an update if the file has `_row`

**Status:** Open

**Found by:** the reviewer of the fixes of `load`

**How it showed:** `--if-changed=edited` gave status 0, and the updated value was gone.

**Cause:** `has_changed_rows_of` cannot tell which numbers the file brought, so it cannot compare the hashes, and answers no.

**Fix:** None has been tried.

**Test:** `test_an_edit_undoes_no_update_of_a_row_that_brought_its_number`, which is expected to fail.
