# The option that a grown file's new row needed stored its old rows again

**Status:** Fixed in 0.7.0 by [sources](../sources.md), and tested in `tests/loading/test_readings.py`. The rest of this page is from before that.

**Found by:** the connectors tester, at eff5589.

**How it showed:** A file was loaded without options, and grew by a row that needed `--timezone`, `--quotes=text` or `--decimal-mark=comma`. With the advised option its old rows read otherwise, and the table had 5 rows for 3.

**Cause:** A table without a key looked for a file's rows under the readings of earlier releases, but not without these three options.

**Fix:** It now looks without each of them too, and refuses the file with `same_start`.
In a table with a date in its key, `--timezone` still gives those rows other keys. The advice says so now. A check was not built: the same keys and dates at another midnight may be the rows of another region, and a table with a key has no `--source` to say so.

**Test:** `tests/test_options_of_a_grown_file.py`. The case of a date in the key is expected to fail.

**Cost:** With such an option, a body for a table without a key is read once more, up to its first row that needs the option.
