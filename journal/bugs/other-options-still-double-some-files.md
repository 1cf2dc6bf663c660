# Other options still double some moved files

**Status:** Fixed

**Found by:** the reviewer of the fixes of `load`

**How it showed:** A new `--timezone` doubled a moved file with the time in its key, a followed file that was renamed, and a loaded `.gz` that was unpacked.

**Cause:** `check_other_readings` covers only files of `load` whose rows have no key, and a record holds the sum of the packed bytes.

**Fix:** Every file that is new under its name is compared with the sources of other options, also if it is followed. One whose rows have keys is refused only if they would get others. A record has the sum of the unpacked text too.

**Test:** `test_an_unpacked_file_is_not_doubled_by_other_options`, `test_a_moved_file_gets_no_other_keys`

**Cost:** A command that meets a new file lists the table's records once. Only records of level 2 have the unpacked sum.
