# `table delete --source` leaves rows that brought their numbers to 0.7.0

**Status:** Open

**Found by:** the reviewer of the fixes of `load`

**How it showed:** After the upgrade, the deletion gave status 0 and left the rows that had `_row` and `_digest` in the file.

**Cause:** 0.7.0 set `half_numbered` only for a row with one of the two. A short count proves nothing, as rows may have been erased.

**Fix:** None has been tried.

**Test:** `test_a_deletion_of_an_old_source_leaves_no_row`, which is expected to fail.
