# A grown file hides that its old rows lack a gained column

**Status:** Fixed

**Found by:** the reviewer of the fixes of `load`

**How it showed:** After a load of the grown file, `--if-changed=edited` gave status 0 and left nulls. A later correction was refused as if rows had been updated.

**Cause:** `go_on_with` records the whole file in all columns, though its old rows are stored in fewer.

**Fix:** The hash of rows is linear, so the record keeps what the unstored values add to it. While that is not zero, each load says so and `edited` replaces the rows. The check for updates subtracts it.

**Test:** `test_an_edit_fills_the_gained_column_of_a_grown_file`

**Cost:** It needs level 2, and a record that was written at that level.
