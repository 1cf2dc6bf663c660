# Values that were never stored were "already there"

**Status:** Fixed

**Found by:** the reviewer of the fixes of `load`

**How it showed:** In a table with a key, `load` gave status 0 and dropped the values of a gained column, of another folder under one `--source`, and of options that only a follower had recorded.

**Cause:** Trust in a file's position rested on its bytes, options and keys alone.

**Fix:** The record's `ReadingEnd`, which such files left empty, holds a hash of the folder values, or a mark that a follower went on under another reading. All rows are sent if it differs, or if loaded rows have values in a gained column.

**Test:** `test_values_of_a_gained_column_are_not_called_stored`, `test_values_of_another_folder_are_not_called_stored`, `test_a_follower_vouches_for_no_rows_under_new_options`

**Cost:** Such a load brings deleted rows back, as every load of 0.7.0 did. So does the first load of a file with folder columns whose record is of 0.7.0.
