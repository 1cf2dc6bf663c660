# An export with a truncated file loads with status 0

**Status:** Open

**Found by:** the files tester, at e132d73b.

**How it showed:** 460 of 1,000 rows were stored, and 123456 as 12.

**Cause:** `check_export` compares only the names in `_export.json`, and not the sizes.

**Fix:** None has been tried.

**Test:** `test_an_export_that_was_cut_short_stores_nothing`, which is expected to fail.
