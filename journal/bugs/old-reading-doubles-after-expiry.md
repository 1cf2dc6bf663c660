# A file that an earlier release read otherwise doubled once its first rows had gone

**Status:** Fixed in part.

**Found by:** the loading fix tester.

**How it showed:** A file was loaded as b4b186c read it, and its first row expired. The same `load` then stored the other rows again.

**Cause:** [The guard](new-reading-doubles-an-old-load.md) looked only for the one row at which the readings part.

**Fix:** The node looks for every row of the other reading in a body or a checked piece. For Parquet, `load` also asks for the last row of each eighth of the file.

**What is left:** The guard is blind if all of those have gone: in a CSV file the whole first piece of 8 MiB, and in Parquet each sampled row. A node cannot number
a later piece in the old way, so `load` would have to read each file twice and look through all of it. For a column that the table has gained, one row is still all that is sought.

**Test:** `test_an_old_reading_is_seen_after_its_first_rows_have_gone`. `test_an_old_reading_is_seen_after_its_whole_first_piece_has_gone` is expected to fail.

**Cost:** The other reading goes on to the end of the body or Parquet file, and up to eight more requests are made for the latter. It was not measured.
