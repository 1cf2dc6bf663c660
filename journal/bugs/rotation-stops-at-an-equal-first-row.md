# The job for rotated logs stops if logs open with the same row

**Status:** Open

**Found by:** the files tester, at e132d73b.

**How it showed:** From the second rotation on, every run exited with 1 and stored nothing.

**Cause:** `add_unknown` in `source_plan.cc` excuses only a file's direct predecessor, and retired sources stay for ever.

**Fix:** None has been tried.

**Test:** None yet.
