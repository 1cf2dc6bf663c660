# Loading again with the option that a refusal names doubles the rows that were stored

**Status:** Fixed

**Found by:** the `loading` tester, at b4b186c

**How it showed:** A load stopped at a time without a zone. With `--timezone`, the dates that it had stored moved, and 500,000 rows became
839,987.

**Cause:** Pieces were sent before later ones were read, and an option changes how earlier rows are read.

**Fix:** `load` reads all files through before it sends any (`CheckedFile`). A pipe is kept in a temporary file. The second reading must give
the same checksums.

**Test:** `tests/loading/test_load_advice.py`, `test_the_option_that_a_later_file_needs_doubles_no_row`

**Cost:** Every file is unpacked twice and parsed once on the client, before the first row is sent. A pipe needs room in `TMPDIR`, and stores
nothing until it ends. 3 million rows of CSV into three nodes on four shared cores took 2.2 s in
place of 1.6 s, and the client 1.4 s of CPU in place of 0.1 s (medians of three, on a busy machine).
