# A restore of a running archive could not be taken up with its printed time

**Status:** Fixed

**Found by:** the archive tester, at 3032c238.

**How it showed:** The second run named another image.

**Cause:** A time was cut at its point only while that was the span's end.

**Fix:** A time that equals a stored point is cut at that point. The point of the last idle round is stored in an empty segment before the next commands, so none of those can join an idle time by its date.

**Test:** `tests/archive/test_slow_commits.py`.

**Cost:** One more small object each time that writes follow an idle second. The format is the same.
