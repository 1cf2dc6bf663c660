# Three new checks of `load` refuse some right files

**Status:** Fixed in part.

**Found by:** the tester of the last fixes, at f7a5004. 4be9e00 caused it.

**How it showed:** The row `R,2,1` under the header `r,1,2` is taken for a second header. `--folders=columns` is refused for a bare name inside a folder such as `run=7/` that names no column. A file with `--timezone` needs a `--source` if a file without it has the same first row.

**Cause:** The names of a second header may stand in any order. The check of folders does not know the table. And that first row is stored as it reads without the zone.

**Fix:** The check of folders now knows the table, and the third went with [the other readings](../sources.md). The first stays, since two joined exports have the same bytes; its refusal names `--headers=keep`.

**Test:** `test_a_row_that_has_the_names_in_another_order_is_stored_on_request` and `test_a_load_may_run_inside_a_folder_that_names_no_column`. `test_a_row_may_have_the_names_in_another_order` is expected to fail.

**Cost:** None.
