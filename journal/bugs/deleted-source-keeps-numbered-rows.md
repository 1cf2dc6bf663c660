# `table delete --source` leaves the rows that brought their own numbers

**Status:** Fixed

**Found by:** the files tester, at e132d73b.

**How it showed:** Of a file with two rows that had `_row` and `_digest` and one without, one was deleted, with status 0.

**Cause:** `half_numbered` is set only for a row with one of the two numbers, so a mixed file passes the check.

**Fix:** A row that brings either number sets it. A record of an earlier release gets the mark only when its file is read whole again.

**Test:** `test_a_deletion_by_source_leaves_no_row_that_brought_its_numbers`
