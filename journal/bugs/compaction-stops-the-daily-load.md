# After a compaction or an expiry in a Delta table, the load of an appended file is refused

**Status:** Open. The fix of [vacuumed rewrites](vacuumed-rewrite-is-missed.md) caused it.

**Found by:** a tester of that fix.

**How it showed:** In a table without a key, the refusal advised `table delete --source` for the old file, whose rows no named file had.

**Cause:** `check_none_rewritten` takes every new file for the rewrite.

**Fix:** None has been tried. `source forget` of the old file lets the load go on with all rows.

**Test:** `test_a_new_delta_file_loads_after_an_old_one_has_expired` is expected to fail.
