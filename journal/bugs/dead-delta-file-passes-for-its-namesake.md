# A removed file of a Delta table was loaded if a live one had its name

**Status:** Fixed

**Found by:** the loading fix tester, in the fix of Delta folders, as a lead

**How it showed:** Of two files `0.parquet` in two folders, the removed one was loaded.

**Cause:** The log's paths were matched by their last part.

**Fix:** They are matched whole, after decoding them as URIs.

**Test:** `tests/loading/test_clear_evidence.py`, `test_a_dead_file_of_a_delta_table_does_not_pass_for_its_namesake`

**Cost:** A file that the log names by an absolute URI needs `--live-files`.
