# A compacted Delta file that begins with one named source doubles the others

**Status:** Fixed.

**Found by:** the tester of the Delta fixes.

**How it showed:** Two files were loaded under `--source` names and compacted. The result was loaded under one of the names, and the rows of the other were stored twice.

**Cause:** `check_none_rewritten` skipped any file that began with its source's rows.

**Fix:** Such a file is checked if it has more rows and another path.

**Test:** `test_a_compaction_of_named_sources_does_not_pass_for_growth`.
