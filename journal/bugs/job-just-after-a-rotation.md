# A job that runs just after a rotation drops a row, and is then refused

**Status:** Open

**Found by:** the reviewer of the fixes of `load`

**How it showed:** Each log opened with the same row, and the job ran while the new log had only that. It dropped the row on the second day, and was refused from the third.

**Cause:** The new log [begins with all loaded rows of its name](new-log-passes-for-a-grown-one.md), and the rotated one passes for a copy that has outgrown it.

**Fix:** None has been tried.

**Test:** `test_a_job_may_run_just_after_a_rotation`, which is expected to fail.
