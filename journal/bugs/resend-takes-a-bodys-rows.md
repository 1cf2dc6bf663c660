# After a rescue, `--resend` takes the equal rows of a body for a new file's own

**Status:** Fixed.

**Found by:** a tester of the loading fixes.

**How it showed:** A client had written one row. A new file of three began with an equal one. After the advised `--resend` the table had 3 rows of 4.

**Cause:** The [search for lost records](rescue-loses-a-record.md), which caused this, takes any id without a record for a lost one, and a body has none.

**Fix:** A file takes an id by itself only if that cannot be a body's: one of its rows lies in a partition to which no body has ever added a row. The partitions have marked that since level 2, so the table must have been made since.
Otherwise the load stops, and asks for `--same-log` or `--new-log`. An even id is never a file's, and is passed over.

**Test:** `test_a_file_takes_no_equal_row_of_a_body_for_its_own` and `test_no_body_passes_for_a_lost_file`.

**Cost:** In a table that clients also write to, or that is from level 1, each file whose record was lost must be named with `--same-log`. A field of level 2 in the catalog's tables, and one in a sweep's answer.
A source that was forgotten still counts as lost, as nothing of it is kept.
