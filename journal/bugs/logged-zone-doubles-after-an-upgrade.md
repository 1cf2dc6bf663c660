# After an upgrade, a load doubles a Delta file whose log gives its partition time with a zone

**Status:** Fixed. A Delta table is loaded only as a [mirror](../delta-mirrors.md), whose first load over stored rows needs `--copy-again` and replaces them. Test: `test_a_moved_file_does_not_get_other_keys`.

The rest describes 305858cc, where it was: fixed in part. The fix of [folders in UTC](delta-folder-in-utc-takes-the-timezone.md) caused it.

**Found by:** the tester of the Delta fixes.

**How it showed:** With the time in the key and `--timezone=Europe/Berlin`, the command that 0.7.0 had run stored all rows again, an hour later. `table delete --rows` deleted none.

**Cause:** Equal bytes gave other keys, and only a change of options was refused.

**Fix:** Both commands refuse a Parquet file that has the path, bytes and options of its record, but other keys.

**Test:** `test_a_loaded_file_does_not_get_other_keys`. `test_a_moved_file_does_not_get_other_keys` is expected to fail.

**What is left:** A file that was moved, rewritten or loaded under `--source` is still stored again: equal bytes under another path may be the rows of another partition. To undo the earlier fix would store a wrong time in every such load.
