# `table delete --source` leaves the rows that brought their own numbers

**Status:** Open

**Found by:** the files tester, at e132d73b.

**How it showed:** Of a file with two rows that had `_row` and `_digest` and one without, one was deleted, with status 0.

**Cause:** `half_numbered` is set only for a row with one of the two numbers, so a mixed file passes the check.

**Fix:** None has been tried.

**Test:** None yet.
