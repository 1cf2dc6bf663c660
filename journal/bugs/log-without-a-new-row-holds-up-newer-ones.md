# A finished NDJSON log holds up newer files for ten minutes

**Status:** Fixed in 0.10.0.

**Found by:** the tester of clients and connectors.

**How it showed:** Of 100 logs that were written in 20 s, about ten were loaded 40 s later.

**Cause:** A reading could go beyond the size that the scan had seen. The next scan then found growth but no new byte, and a blank text counted as a file that is still being written.

**Fix:** A blank rest leaves the file's end where it was.

**Test:** `test_a_log_that_grew_by_no_row_holds_up_no_newer_one`.

**Cost:** None.

**What failed:** Nothing.
