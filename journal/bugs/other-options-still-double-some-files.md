# Other options still double some moved files

**Status:** Open

**Found by:** the reviewer of the fixes of `load`

**How it showed:** A new `--timezone` doubled a moved file with the time in its key, a followed file that was renamed, and a loaded `.gz` that was unpacked.

**Cause:** `check_other_readings` covers only files of `load` whose rows have no key, and a record holds the sum of the packed bytes.

**Fix:** None has been tried.

**Test:** `test_an_unpacked_file_is_not_doubled_by_other_options`, which is expected to fail.
