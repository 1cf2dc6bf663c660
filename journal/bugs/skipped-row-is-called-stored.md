# A skipped row is "already there" once its rival is deleted

**Status:** Open

**Found by:** the reviewer of the fixes of `load`

**How it showed:** After `load --on-conflict=skip` and a deletion of the key, another load gave status 0 and stored nothing.

**Cause:** A position counts skipped rows as it does stored ones.

**Fix:** None. To trust no position after `skip` would bring erased rows back, which is worse.

**Test:** `test_a_skipped_row_is_not_called_stored`, which is expected to fail.
