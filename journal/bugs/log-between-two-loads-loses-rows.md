# A log that is begun and rotated between two loads loses its opening rows

**Status:** Fixed.

**Found by:** a reviewer of earlier fixes.

**How it showed:** Logs opened with the same row and were rotated twice between two jobs. The one between lost that row, with status 0. From
a mirror with new inodes, a row was also doubled. Some of these runs were refused before [next logs were
found](new-log-passes-for-a-grown-one.md).

**Cause:** It passes for a copy of a log that had only the opening row.

**Fix:** By [one rule](../alike-logs.md), a file that goes on from a log which was rotated without more rows stops the load, and `--new-log` settles it for good. An earlier attempt had no such answer, so the job stayed refused.

**Test:** `test_a_log_between_two_loads_loses_no_row`, `test_no_row_is_lost_or_doubled_in_silence`.

**Cost:** The job stops once for each such log. It needs level 2.
