# A new column stopped a folder's follower

**Status:** Fixed

**Found by:** the follow tester

**How it showed:** A good row was rejected, and each later start stopped.

**Cause:** The follower judged rows by a schema that was up to a second old.

**Fix:** It confirms the schema before it calls a row bad.

**Test:** `test_a_row_with_a_column_that_was_just_added_is_not_rejected`

**Cost:** One request for a batch with bad rows.
