# A renamed CSV export kept its apostrophes before `'` and tabs

**Status:** Fixed in 0.10.0.

**Found by:** the tester of the fixes of loads.

**How it showed:** `'s-Hertogenbosch` became `''s-Hertogenbosch`.

**Cause:** The loader had a shorter list of guarded texts than the export.

**Fix:** Both use `needs_guard`.

**Test:** `test_so_does_any_other_that_an_export_adds`.

**Cost:** Other files with such texts need `--apostrophes` too.
