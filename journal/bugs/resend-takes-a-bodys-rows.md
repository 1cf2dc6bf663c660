# After a rescue, `--resend` takes the equal rows of a body for a new file's own

**Status:** Open.

**Found by:** a tester of the loading fixes.

**How it showed:** A client had written one row. A new file of three began with an equal one. After the advised `--resend` the table had 3 rows of 4.

**Cause:** The [search for lost records](rescue-loses-a-record.md), which caused this, takes any id without a record for a lost one, and a body has none.

**Fix:** None has been tried.

**Test:** `test_a_file_takes_no_equal_row_of_a_body_for_its_own` in `tests/loading/test_open_loading_bugs.py`, expected to fail.
