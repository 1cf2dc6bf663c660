# Parquet that b4b186c had loaded with `--null=nan` was stored again

**Status:** Fixed.

**Found by:** the loading fix tester.

**How it showed:** The text `nan` of a string column had been stored as no value, and is now text, so the same command doubled the file. And `--old-parquet --null=nan` refused a float that `--old-parquet` reads.

**Cause:** `--old-parquet` left out this change of reading. The look for old readings also reported one's error as the file's.

**Fix:** `--old-parquet` applies `--null=nan` to texts too, and the look tries that. A reading that refuses the file ends its look.

**Test:** `test_a_text_nan_that_was_stored_as_no_value_doubles_nothing` and `test_a_float_that_only_the_old_reading_takes_is_read_with_null_nan`.

**Cost:** With `--null=nan`, a Parquet file with a string column is converted six more times for a table without a key. It was not measured.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
