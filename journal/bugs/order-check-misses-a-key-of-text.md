# The check of a table's order missed a key that had become text

**Status:** Fixed.

**Found by:** a tester of the fixes.

**How it showed:** A table was made again with a string in place of an integer in its key. A service took "9" for the last row, after "10".

**Cause:** `row_order` kept only names.

**Fix:** It marks the strings. An integer that is only widened keeps its order, and passes.

**Test:** `test_a_key_that_is_made_again_as_text_is_another_order`.

**Cost:** None.
