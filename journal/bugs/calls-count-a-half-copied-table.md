# Calls count a table that `--copy-again` has emptied

**Status:** Open

**Found by:** the known-issues tester, at 3032c238.

**How it showed:** A follower was cut off after the first batch of its new copy. A query got `200` with 0 rows, though the source had had 50,000 all along.

**Cause:** The copy erases first, and only `status` and the console read `FeedState::copying`.

**Fix:** None has been tried. That state lies in one partition, which every call would then need. So each partition should get a mark with the erasure, and refuse scans until the copy ends or its source is forgotten. Backups must pass.

**Test:** `test_no_call_counts_a_table_that_is_being_copied_again`, which is expected to fail.
