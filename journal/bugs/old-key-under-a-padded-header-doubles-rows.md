# The repeat of a key of b4b186c under a header such as `"note", "code"` stored rows again

**Status:** Fixed.

**Found by:** the loading fix tester.

**How it showed:** The repeat got its first counts, and the table had the key `a` beside ` a`.

**Cause:** Since 0.3.0 such a header has its rows trimmed, so they went to partitions that did not remember the write.

**Fix:** The repeat of such a key reads the header as b4b186c did.

**Test:** `test_a_repeat_is_read_as_its_release_read_it`.

**Cost:** None.
