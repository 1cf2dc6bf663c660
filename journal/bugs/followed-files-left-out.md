# A follower left files out in silence

**Status:** Fixed

**Found by:** the follow tester

**How it showed:** The last row of an hourly log was missing.

**Cause:** A date could have no `_`, and other names were dropped.

**Fix:** Such logs are read, and each other file is named.

**Test:** `test_hourly_logs_are_read_and_other_files_are_named`

**Cost:** None.
