# A restore of a running archive could not be taken up with its printed time

**Status:** Fixed in part

**Found by:** the archive tester, at 3032c238.

**How it showed:** The second run named another image.

**Cause:** A time was cut at its point only while that was the span's end.

**Fix:** A time that equals a stored point is cut at that point. The points of idle rounds are not stored, and are still cut by dates.

**Test:** None in the repository yet.

**Cost:** None.
