# A followed truncation erased rows that `on_conflict=update` had added

**Status:** Fixed.

**Found by:** the promise tester.

**How it showed:** None of 20 acknowledged rows was left.

**Cause:** Only `WriteRows` set [the mark](truncation-erases-other-writers-rows.md), and `UpdateRows` adds rows too.

**Fix:** It sets the mark alike.

**Test:** `test_an_update_that_adds_a_row_counts`.

**Cost:** A field of level 2.
