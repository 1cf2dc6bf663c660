# A file that an earlier release loaded doubles when it is read in a new way

**Status:** Fixed in part

**Found by:** the loading fix tester, in the fix of [folder columns](folder-columns-are-lost.md) and [Parquet
values](parquet-values-are-changed.md)

**How it showed:** In a table without a key, following the advice `--folders=columns` or `--backslashes=escape` stored every row again. So
did the same command for Parquet with round floats in a string column, or with Spark's INT96 times and a `--timezone`.

**Cause:** Other values give other digests, so nothing matched.

**Fix:** Under those two options the node also reads the body without them, and looks for the first digest that differs. If that is stored,
the load is refused. The two Parquet cases are open and were not tried: the converter has changed the values before a node sees them.

**Test:** `tests/test_sources.py`, `test_a_file_that_was_read_plainly_is_not_doubled_by_an_option`.
`test_parquet_floats_that_an_earlier_release_stored_as_text_are_not_doubled` is expected to fail.

**Cost:** A second reading up to the first row that differs. Not measured.
