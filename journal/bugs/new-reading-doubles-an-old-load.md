# A file that an earlier release loaded doubles when it is read in a new way

**Status:** Fixed, as is the case of files [whose first rows have gone](old-reading-doubles-after-expiry.md).

**Found by:** the loading fix tester, in the fix of [folder columns](folder-columns-are-lost.md) and [Parquet
values](parquet-values-are-changed.md)

**How it showed:** In a table without a key, following the advice `--folders=columns` or `--backslashes=escape` stored every row again. So
did the same command for Parquet with round floats in a string column, or with Spark's INT96 times and a `--timezone`.

**Cause:** Other values give other digests, so nothing matched.

**Fix:** Under those two options, and under a header with spaces, the node also reads the body in the old way, and looks for the first digest that differs. For
Parquet, `load` runs the converter in both ways and asks for that row. If only the old one is stored, the load is refused, and names the option that reads the file as before.
The `upgrade` tester found the header `"id", "name"` at c1e4fcb, whose texts b4b186c had not trimmed.

**Test:** `tests/loading/test_sources.py`, `test_a_file_that_was_read_plainly_is_not_doubled_by_an_option` and
`test_parquet_floats_that_an_earlier_release_stored_as_text_are_not_doubled`; `tests/test_old_readings.py`

**Cost:** More readings, up to the first row that differs. A Parquet file has them only with floats for a string column, or times and a `--timezone`. Not measured.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
