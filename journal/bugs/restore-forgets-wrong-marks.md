# A restore forgot the proof that an `additive` mark is wrong

**Status:** Fixed

**Found by:** the catalog fix tester

**How it showed:** The restored cluster trusted a stage that the first had demoted, and so could answer wrongly until it found the proof again.

**Cause:** The restore did not take `demoted` from the backup's catalog.

**Fix:** It does.

**Test:** `test_a_marked_stage_is_right_after_a_restore` in `tests/sdk/test_wrong_marks.py`.

**Cost:** None.
