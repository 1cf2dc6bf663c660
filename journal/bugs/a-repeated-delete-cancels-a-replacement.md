# The repeat of an answered delete cancels a replacement

**Status:** Fixed.

**Found by:** the checker of the record, and the tester of fences.

**How it showed:** The repeat got its first counts, and a later `load --replace` failed with "rows were deleted or purged".

**Cause:** The stage was abandoned before any partition had said that the delete was a repeat.

**Fix:** A keyed delete first asks for its shares, and abandons the stage only if one is new.

**Test:** `test_the_repeat_of_a_delete_leaves_a_stage_alone` in `tests/writes/test_writes_beside_a_stage.py`.
