# A job that runs just after a rotation drops a row, and is then refused

**Status:** Fixed in 0.9.0. [A name is one file](../a-name-is-one-file.md). A dated log loads at any time, and one with a fixed name is refused until its source is renamed. See `test_a_job_may_run_just_after_a_rotation`. The rest of this page describes 305858cc.

**Found by:** the reviewer of the fixes of `load`

**How it showed:** Each log opened with the same row, and the job ran while the new log had only that. It dropped the row on the second day, and was refused from the third.

**Cause:** The new log [begins with all loaded rows of its name](new-log-passes-for-a-grown-one.md), and the rotated one passes for a copy that has outgrown it.

**Fix:** Next logs are [found](new-log-passes-for-a-grown-one.md) before any file is planned. After a copy and truncation, a log counts as new if it was written anew after a copy that has more rows. Among equal sources, a file goes on from the one with its inode, and else from one that has stored rows.

**Test:** `test_a_job_may_run_just_after_a_rotation`, `test_a_job_may_run_at_any_time`

**Cost:** It needs level 2, and a record that was written at that level. Under `rotated`, a file that is only touched after a new copy has outgrown it counts as new too.
