# A skipped row is "already there" once its rival is deleted

**Status:** Fixed

**Found by:** the reviewer of the fixes of `load`

**How it showed:** After `load --on-conflict=skip` and a deletion of the key, another load gave status 0 and stored nothing.

**Cause:** A position counts skipped rows as it does stored ones.

**Fix:** A load with `skip` marks the record before it sends a row, and clears the mark at its end if no row of that file was skipped. A load without `skip` refuses a marked file, and names `skip` and `--resend`. To trust no position after `skip` would bring erased rows back.

**Test:** `test_a_skipped_row_is_not_called_stored`, `test_a_file_of_which_nothing_was_skipped_needs_no_choice`

**Cost:** It needs level 2, and a record that was written at that level. A load that is cut short may leave a needless mark.
