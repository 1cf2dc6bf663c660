# A grown file hides that its old rows lack a gained column

**Status:** Open

**Found by:** the reviewer of the fixes of `load`

**How it showed:** After a load of the grown file, `--if-changed=edited` gave status 0 and left nulls. A later correction was refused as if rows had been updated.

**Cause:** `go_on_with` records the whole file in all columns, though its old rows are stored in fewer.

**Fix:** None has been tried.

**Test:** `test_an_edit_fills_the_gained_column_of_a_grown_file`, which is expected to fail.
