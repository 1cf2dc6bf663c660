# A regular series from Spark that b4b186c had loaded is stored again, though none of its rows has gone or changed

**Status:** Fixed, as far as the operator's word goes. A table from before 0.7.0 takes no file until `source adopt` has said which it holds, and that refuses a file whose rows get other keys now. Tests: `test_an_old_series_is_not_stored_again_under_other_keys`, `test_an_old_series_from_spark_is_not_adopted`.

The rest describes 305858cc, where it was: fixed in part. Since 0.7.0 nothing looks for old readings, and [such a file is an upgrade step](../sources.md#what-is-left).

**Found by:** the operator tester, at d0bcc98.

**How it showed:** b4b186c loads 24 hourly rows from a Spark file with `--timezone=America/New_York`, into a table keyed by `(k, at)`. After the upgrade the same command with `--on-conflict=skip` or `replace` ends well with `5 inserted, 19 skipped`, and the table has 29 rows; with Berlin, 25. Under `reject` it gets a plain conflict, whose advice is `skip` or `replace`, and which does not name `--old-parquet`. A file with a row every 7 hours is refused rightly.
It breaks W11. loading.md promises the refusal, and the README excepts only files of which "some rows have gone or changed".

**Cause:** `refuse_if_all_stored_so` (0eb9251) passes the file if *any* sample's new key is stored. In a series whose step divides the offset, most new keys are the old keys of the file's own other rows. So the guard never fires for hourly or finer data that is longer than the offset.

**Fix:** A stored new key speaks for the new reading only if it has the row's values, and against it if it has others. If every sample is stored in the old way, the file passes only if something speaks for the new reading and nothing against it.

**What is left:** A series in which every sample has the values of the row one offset away. Its table is the same as after a new load of that series without its last hour, which must be allowed to grow.
See [the other cases of that kind](next-spark-file-is-taken-for-an-old-reading.md).

**Test:** `tests/test_old_series_from_spark.py`, and `test_a_series_of_equal_values_may_grow_by_an_hour` for the other side.

**Cost:** A series of equal values is refused until it has `--new-parquet` if it is loaded again after one of its samples has been updated.
