# A log that is begun and rotated between two loads loses its opening rows

**Status:** Open.

**Found by:** a reviewer of earlier fixes.

**How it showed:** Logs opened with the same row and were rotated twice between two jobs. The one between lost that row, with status 0. From
a mirror with new inodes, a row was also doubled. Some of these runs were refused before [next logs were
found](new-log-passes-for-a-grown-one.md).

**Cause:** It passes for a copy of a log that had only the opening row.

**Fix:** An attempt refused a copy that outgrows a source whose own file was rotated without more rows. That stopped two of six bad runs,
but the job was still refused after the file had been loaded by hand, so it was undone.

**Test:** `test_a_log_between_two_loads_loses_no_row`, expected to fail.

**Cost:** None.
