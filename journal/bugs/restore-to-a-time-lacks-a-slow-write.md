# `restore --to` lacked a write that was slow to commit

**Status:** Fixed.

**Found by:** the archive tester, at 3032c238.

**How it showed:** A row was missing seconds after its answer.

**Cause:** A date before the interval was treated as one after it.

**Fix:** A command whose epoch is not after the interval's first point is in time.

**Test:** `tests/archive/test_slow_commits.py`.

**Cost:** None.
