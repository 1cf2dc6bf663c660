# An array forgets the hours of an interval

**Status:** Fixed for the columns of subqueries.

**Found by:** the author of the fix for days and hours.

**How it showed:** In New York, adding an element `'24 hours'` of an array across a change of clocks ends the call. So does a sum or a multiple of differences of times that is 24 hours or more, once it has passed through a subquery's column, a key, or an aggregate such as `max`.

**Cause:** An interval's cell, and its text in an array, have only its length.

**Fix:** A subquery's column whose lengths do not tell its days gets a hidden second one, unless `DISTINCT` or a set operation compares its rows. For arrays, keys and extremes a cell would have to hold the days apart, which was not tried.

**Test:** `tests/postgres/test_session_statements.py`, with an expected failure for arrays.

**Cost:** One more column, outside UTC.
