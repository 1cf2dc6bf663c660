# An export with a truncated file loads with status 0

**Status:** Fixed

**Found by:** the files tester, at e132d73b.

**How it showed:** 460 of 1,000 rows were stored, and 123456 as 12.

**Cause:** `check_export` compares only the names in `_export.json`, and not the sizes.

**Fix:** Each file of the folder must have the size that the export's list gives.

**Test:** `test_an_export_that_was_cut_short_stores_nothing`

**Cost:** An edited export loads only without its `_export.json`. Files that are named one by one are not compared.
