# An array forgets the hours of an interval

**Status:** Open

**Found by:** the author of the fix for days and hours.

**How it showed:** In New York, adding an element `'24 hours'` of an array across a change of clocks ends the call. A sum or a multiple of differences of times takes each 24 hours for a day, where PostgreSQL keeps their hours, so adding it across a change can be an hour off PostgreSQL's answer.

**Cause:** An interval's cell, and its text in an array, have only its length.

**Fix:** Not tried. A cell would have to hold the days apart.

**Test:** `tests/postgres/test_session_statements.py`, an expected failure.

**Cost:** None.
