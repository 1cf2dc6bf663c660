# `table delete --source` leaves rows that brought their numbers to 0.7.0

**Status:** Fixed

**Found by:** the reviewer of the fixes of `load`

**How it showed:** After the upgrade, the deletion gave status 0 and left the rows that had `_row` and `_digest` in the file.

**Cause:** 0.7.0 set `half_numbered` only for a row with one of the two. A short count proves nothing, as rows may have been erased.

**Fix:** A record of level 2 says that its `half_numbered` is complete. If a deletion finds fewer rows than the position of any other record, it fails and keeps the record, so that `--rows` can finish it. Nothing but the file can find those rows.

**Test:** `test_a_deletion_of_an_old_source_leaves_no_row`

**Cost:** If rows of such a source had been erased or had expired, or the deletion is a repeat, it must be ended with `source forget`, as its message says. Such rows beyond the position of a load that was cut short can still be missed.
