# After a rescue, `load` called lost rows already there

**Status:** Fixed

**Found by:** the gaps tester

**How it showed:** A table kept 2,370 of 3,000 rows, and a new load ended with 0.

**Cause:** The source's record lies in one partition, which did not go back with the others.

**Fix:** A ticket's generation has a mark of the declared losses, which needs no new level. Under another mark the stored rows are counted, and missing ones need `--resend` or `--some-gone`. A file with keys is sent whole.

**Test:** `test_lost_rows_are_not_called_stored`

**Cost:** One scan for each source after a rescue. A follower of a table with a key has no such check, and another has it from its next start.
