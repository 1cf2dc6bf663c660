# An upgrade step doubled rotated logs

**Status:** Fixed

**Found by:** the reviewer of the fixes of `load`

**How it showed:** With the `--if-alike=other` that the changelog advised, the manual's job stored 12 rows of 6.

**Cause:** The step left out that it is only for a job that never sees the rotated logs.

**Fix:** It says so, and that other jobs keep `--if-alike=copy`.

**Test:** None of the wording. `test_logs_may_open_with_the_same_row` runs the advised job.

**Cost:** None.
