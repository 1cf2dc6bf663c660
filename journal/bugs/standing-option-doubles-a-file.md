# `--if-changed=rotated` doubled a corrected file

**Status:** Fixed

**Found by:** the known-bugs tester

**How it showed:** The manual's job stored 10,000 rows of a file of 5,000.

**Cause:** A changed file was never compared with its predecessor's first row.

**Fix:** Under `--if-alike=copy`, such a file is refused unless the predecessor has turned up under another name. `rotated` alone adds all its rows.

**Test:** `test_the_rotation_job_doubles_no_corrected_file`

**Cost:** A job whose logs open with the same row, and which never sees the old ones, needs `--if-alike=other`. An edit of the first row, or beside a copy of the old file, cannot be told from a rotation.
