# An empty log stopped a follower and the rotation job

**Status:** Fixed

**Found by:** the follow and the clients tester

**How it showed:** Every start ended with "the input is empty".

**Cause:** Only an export could be empty.

**Fix:** A blank text has no rows in a followed folder, and under `--if-changed=rotated`.

**Test:** `test_empty_logs_stop_nothing`, `test_an_empty_log_stops_no_job`

**Cost:** None.
