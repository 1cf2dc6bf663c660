# In a table with a key, a file that b4b186c had loaded is stored again if its keys are now read otherwise

**Status:** Fixed.

**Found by:** the tester of the rows' mends.

**How it showed:** b4b186c loaded `"k", "item"` / `1, tea` / `1, bun` into a table keyed by both columns. After the upgrade the same command said `2 inserted, 0 already there`, and the table had ` tea` beside `tea`
(W11: "running `load` again adds nothing"). `table delete --rows` with that file said `0 deleted`, ended well, and left the rows. Round Parquet floats for a string key, and Spark's times in a key under `--timezone`, double in the same way; those two were
shown with `--old-parquet` in place of the old release. If the column is outside the key, the load is refused as a conflict.

No fix caused it: the reading changed in 0.3.0. The changelog does not name the trimming among the steps of either upgrade, and for the others warns only of tables without a key.

**Cause:** The [guards against old readings](new-reading-doubles-an-old-load.md) run only for rows that are numbered by their content, and the [fix for padded headers](old-key-under-a-padded-header-doubles-rows.md) only for the repeat of an `Idempotency-Key`.

**Fix:** Under a header with spaces before its quotes, the node reads the keys in both ways, and refuses a row that is stored only with its spaces. For later pieces and for Parquet, `load` and `table delete` look for
a few rows in both readings before they send any. The refusal names the option for each reading, `--new-parquet` among them.

**Test:** `tests/test_old_readings_of_keys.py` and `tests/test_old_keys_of_files.py`.

**Cost:** Such a body is read three times, and costs a scan of its partition keys' rows, unless it has `spaces=trim`. A Parquet row that equals a stored one but for the offset of its zone is refused needlessly. Not measured.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
