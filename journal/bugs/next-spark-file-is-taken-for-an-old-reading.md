# The next day's Parquet file from Spark was refused as an old reading

**Status:** Fixed in 0.7.0 by [sources](../sources.md), and tested in `tests/loading/test_readings.py`. The rest of this page is from before that.

**Found by:** the tester of the loading fixes, at 098f4d9.

**How it showed:** A table has a time in its key, and gets a file of hourly rows each day with `--timezone`. The second was refused if its first row had the values of the hour before, and always with `--on-conflict=update`. The first advice, `--old-parquet`, stored shifted times.

**Cause:** The [guard for old keys](old-reading-of-a-key-doubles-rows.md) took one sample for proof. In a regular series, a shifted time is the key of another row.

**Fix:** Where the old reading shifts a time in the key, every sample must be stored in the old way with its values, and [the new keys must not speak for the new reading](old-series-from-spark-is-stored-again.md). The refusal says when `--new-parquet` is right. A file that repeats the stored rows of exactly one offset earlier is still refused, since the table is then as an old load would have left it.

**What is left:** No fix is possible for either case. In one history this release loads a file with the row `10:00`. In another, the `load` of an earlier release takes a file with the row `11:00` in a zone one hour ahead.
Parquet is read by the command, so the nodes store the same time in both, and a mark of the table's age would not help: an old command may load a new table. The file with `11:00` must then add a row in the first history
and none in the second. The same holds for any part of a file's rows, so each sample that counts as proof turns one wrong answer into the other. Only the user knows, and `--new-parquet` or `--old-parquet` says it.

**Test:** `tests/test_next_spark_file.py`. Two of its tests are expected to fail.

**Cost:** As in 0.4.0, such a file of a release before 0.3.0 is stored again if one of its samples has since gone or changed.
