# After a compaction or an expiry in a Delta table, the load of an appended file is refused

**Status:** Fixed. A [mirror](../delta-mirrors.md) passes over a compaction, and is copied anew after an expiry. Tests: `test_appends_and_compactions_start_no_copy`, `test_a_new_delta_file_loads_after_an_old_one_has_expired`.

The rest describes 305858cc, where it was: fixed in part: for compactions, and for an expiry in other partitions. The fix of [vacuumed rewrites](vacuumed-rewrite-is-missed.md) caused it.

**Found by:** a tester of that fix.

**How it showed:** In a table without a key, the refusal advised `table delete --source` for the old file, whose rows no named file had.

**Cause:** `check_none_rewritten` took every new file for the rewrite.

**Fix:** The commits are read backwards, also beyond a checkpoint, to find the files from which a new one was rewritten. It is loaded if none of those was, and if no rows were deleted in its partition since the last loaded file came there.

**Test:** `tests/loading/test_delta_rewrites.py`. `test_a_new_delta_file_loads_after_an_old_one_has_expired` is expected to fail.

**Cost:** Once a loaded file has been removed, a load reads the commits since the last load twice.

**What is left:** An expiry in the new file's own partition, or in a table without partitions, still stops the load until `source forget`. A writer that deletes a day and appends it again leaves the same two commits,
so to pass every append would double those rows in silence: see `test_rows_that_are_deleted_and_appended_again_are_not_doubled`. Neither rows nor statistics tell the two apart, since the rows may have been corrected.
