# The repeat of a keyed write of 0.3.0 got a final `400`

**Status:** Fixed.

**Found by:** the loading fix tester.

**How it showed:** After the upgrade, a body with a row of spaces, or a name that fits two columns, was refused under the key that had stored it. No release had this bug.

**Cause:** The new refusals came before the key's note was used, and the note was followed only if the table had changed.

**Fix:** A note shows that this body has passed. It is then read again without those two doubts. The repeat of a `DELETE` of a decimal key with commas is still refused, as it named another key than was meant.

**Test:** `test_a_repeat_is_read_as_its_release_read_it`.

**Cost:** None.
