# A quoted time beside a date lost a day, and `least` compared quoted numbers as text

**Status:** Fixed.

**Found by:** the SQL tester.

**How it showed:** `ts::date >= '2026-03-01 09:30:00'` left out all of 1 March. `least(amount, '100', '25')` gave 100. `time_bucket` of a
date gave a time.

**Cause:** `read_as` read a time where a date was wanted. Lists of arguments found their types in pairs, so two texts met before either met
the column.

**Fix:** `read_as` gives the date that is written. `least`, `greatest`, `coalesce`, `CASE`, `BETWEEN` and `IN` read all quoted constants as
the one kind of their other values. The bucket of a date is a date.

**Test:** `query/test_query_meanings.py`, which fails against 0.7.0.

**Cost:** None.
