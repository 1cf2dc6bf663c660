# The job for rotated logs stops if logs open with the same row

**Status:** Fixed

**Found by:** the files tester, at e132d73b.

**How it showed:** From the second rotation on, every run exited with 1 and stored nothing.

**Cause:** `add_unknown` in `source_plan.cc` excuses only a file's direct predecessor, and retired sources stay for ever.

**Fix:** Once a log has turned up under another name, the file that has taken its name is compared with no source that was first loaded under that name. Sources of other names still count.

**Test:** `test_logs_may_open_with_the_same_row`
