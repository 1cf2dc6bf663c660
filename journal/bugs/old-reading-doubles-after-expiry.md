# A file that an earlier release read otherwise doubled once its first rows had gone

**Status:** Fixed in 0.7.0 by [sources](../sources.md), and tested in `tests/loading/test_readings.py`. The rest of this page is from before that.

**Found by:** the loading fix tester.

**How it showed:** A file was loaded as b4b186c read it, and its first row expired. The same `load` then stored the other rows again.

**Cause:** [The guard](new-reading-doubles-an-old-load.md) looked only for the one row at which the readings part.

**Fix:** The node looks for every row of the other reading in a body or a first piece. While `load` checks a file, it also numbers each piece under the other readings, and then asks for the last row of up to 32 pieces.
For Parquet, it asks for the last row that differs in each eighth of the file.
The table does not say when it gained which column. So if it has ever been altered, which the header `Tallyhost-Table-Version` now tells, `load` also numbers the file without each of the nullable columns at the
table's end. One pass gives all those digests, since each is a step on the way to the row's hash.

**What is left:** The guard is blind if all of those rows have gone, so if what is left of the file lies between two of them. That takes a file which has lost its first piece, and has also grown or lost its end.
Looking for every row would send each new file once more for each reading, which has not been tried.

**Test:** `test_an_old_reading_is_seen_after_its_first_rows_have_gone`, `test_an_old_reading_is_seen_after_its_whole_first_piece_has_gone` and `test_a_new_column_is_seen_after_the_first_rows_have_gone`.
The case `2200` of `test_a_grown_file_is_seen_without_a_new_column` is expected to fail.

**Cost:** A file that has another reading is parsed once more for each, and up to 32 more requests are made. That was not measured.
The nullable columns of an altered table cost up to 256 more requests, or four for each if there are over 64. With eight of them and a file of 52 MiB, `load` took 1.6 s of CPU in place of 1.2, in two runs on a busy machine.
