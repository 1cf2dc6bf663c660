# 24 hours were 23 in a session

**Status:** Fixed

**Found by:** the SQL tester.

**How it showed:** In New York, `interval '24 hours'` followed the calendar, and `'1 day 1 hour'` and a `RANGE` of days did not.

**Cause:** An interval had only months and microseconds, and any constant multiple of 24 hours counted as days.

**Fix:** Constants keep their days, and terms say how many days their values have. Frames carry days and a zone. See [types of statements](../types-of-statements.md).

**Test:** `tests/postgres/statements/times.test`.

**Cost:** A field of level 4 in frames. A column that mixes days and hours ends the call across a change of clocks.
