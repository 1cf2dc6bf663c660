# Erased rows with keys returned with the next load of their file

**Status:** Fixed in 0.9.0. A deletion changes only the record of its own name, a rename looks for objects in S3 too, and no load takes a record back to an older text.

**Found by:** a tester of the loader, before the release.

**How it showed:** A nightly `load` stored erased rows again with status 0, in a table without `version_by`, in three ways.

| After | Cause |
|---|---|
| `table delete --rows erase.csv`, whose first keys were all those of a small loaded file | The deletion took the list for a copy of that file, and forgot its record too |
| `source rename` of a folder in S3, of which only some objects had moved | It looked for the objects on the local disk, found none, and renamed all. The others then had new names |
| Two overlapping loads of a growing file, of which the first was the slower | Its text was shorter than the record by then, so it counted as overwritten and was sent whole. With `--on-conflict=replace` it put older values back |

**Fix:** As above. The slower load is refused, as it already was for rows without a key.

**Cost:** After a deletion by a copy of a file, the file's own rows count as already there, like any that were deleted. `--resend` stores them.

**Test:** `test_a_list_of_keys_is_not_taken_for_the_file_that_had_them`, `test_a_rename_leaves_the_objects_that_have_not_moved`, and `test_a_slow_load_of_rows_with_keys_undoes_nothing_that_came_after_their_growth`.
