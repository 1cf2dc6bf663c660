# A no-break space joined two words of a statement

**Status:** Fixed

**Found by:** the reader of public bug reports, at 13bb2623.

**How it showed:** `from orders` with one between them became an alias, and the count was 1. A byte-order mark was refused.

**Cause:** Every byte from 0x80 on belonged to a word.

**Fix:** Outside quotes, the spaces of Unicode are spaces.

**Test:** `test_the_spaces_of_unicode_are_spaces`.

**Cost:** None.
