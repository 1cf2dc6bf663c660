# A file that an earlier release read otherwise doubled once its first rows had gone

**Status:** Fixed in part.

**Found by:** the loading fix tester.

**How it showed:** A file was loaded as b4b186c read it, and its first row expired. The same `load` then stored the other rows again.

**Cause:** [The guard](new-reading-doubles-an-old-load.md) looked only for the one row at which the readings part.

**Fix:** The node looks for every row of the other reading in a body or a first piece. While `load` checks a file, it also numbers each piece under the other readings, and then asks for the last row of up to 32 pieces.
For Parquet, it asks for the last row that differs in each eighth of the file.

**What is left:** The guard is blind if all of those have gone, so if what is left of the file lies between two of them. For a column that the table has gained, the node looks for the first row with a value in it and for
about a hundred later ones, all in the first piece. The table does not say when it gained which column, so for later pieces `load` would have to number every file once more for each nullable column.

**Test:** `test_an_old_reading_is_seen_after_its_first_rows_have_gone` and `test_an_old_reading_is_seen_after_its_whole_first_piece_has_gone`. The longest case of `test_a_new_column_is_seen_after_the_first_rows_have_gone` is expected to fail.

**Cost:** A file that has another reading is parsed once more for each, and up to 32 more requests are made. It was not measured.
