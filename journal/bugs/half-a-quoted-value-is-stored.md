# `load` stored half of a quoted value

**Status:** Fixed in part.

**Found by:** the `clients` tester, at d7bdfce.

**How it showed:** A file that was still being written ended between the two quotes of a pair. The cut text was stored.

**Cause:** A last line that ended with a quote passed for whole.

**Fix:** It no longer does if the file has a writer, or ends with a block. A file that has only changed lately keeps the exception, since finished exports often end so.
A writer may also close the file there and append later. So in a table without a key, where the half row would stay for good, the exception ends if the last piece shows that values have doubled quotes.

**What is left:** A closed file that ends in its first pair, as `1,"{"`, has the bytes of a finished file with the value `{`. Nothing tells them apart, and to ask would refuse every fresh export that quotes all fields
and has no last line end. In a table with a key, [no closed file is doubted](half-a-line-becomes-a-row.md) for being fresh.

**Since 0.7.0:** The exception has gone. In a table without a key, any fresh file without a last line end needs `--last-line`.

**Test:** `tests/loading/test_unfinished_files.py`.

**Cost:** A fresh, finished file with doubled quotes and no last line end needs `--last-line=whole` for a table without a key, as one that ends unquoted does.
