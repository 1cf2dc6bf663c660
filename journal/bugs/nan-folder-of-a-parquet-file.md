# `--null=nan` does not apply to the folder of a Parquet file

**Status:** Fixed.

**Found by:** the operator tester, at d0bcc98.

**How it showed:** `load t country=nan/a.parquet --folders=columns --null=nan` stores the text `nan` in a nullable string column, and refuses the file for a nullable number (`in the path, 'nan' is not a number`). A CSV file in the same folder, and Parquet in `country=NULL/` with `--null=NULL`, give no value.
It breaks W11 and loading.md ("In a nullable column the text of `--null` is no value there too"), which 7fa4ba1 added. `nan` is how Python spells a missing float in a folder's name.

**Cause:** `FileOptions::query_for` erases `null` for Parquet when it is `nan`, so that it applies to no text. The folders' values are read with that same query.

**Fix:** If a folder has that value, the query gets `null_folders=nan`, which applies the text to folders alone. The guard against old readings goes by the same test, so a file that 0.4.0 stored with the text is refused until it has `--null-folders=keep`.

**Test:** `tests/test_nan_folders_of_parquet.py`.

**Cost:** The option has a third value.

**Since:** Tests named here were removed in f6cd6258, when [sources](../sources.md) replaced the mechanism, and `tests/loading/` tests them.
