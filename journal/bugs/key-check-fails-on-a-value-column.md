# The search for a file's keys failed in every table with a column after its key

**Status:** Fixed.

**Found by:** the tester of the fixes of `load`.

**How it showed:** `source adopt`, and a repeated `load` after a rescue, ended with "a page of rows does not fit its table".

**Cause:** The search asked for the columns up to the last of the key, and unpacked the pages by the whole schema.

**Fix:** It unpacks the columns that it asked for.

**Test:** `test_keys_are_found_in_a_table_with_other_columns`.

**Cost:** None.
