# Two stray quotes between commas or semicolons swallow the rows between them

**Status:** Fixed

**Found by:** the `clients` tester, at b4b186c

**How it showed:** 200 of 5,000 rows were stored.

**Cause:** The check for tabs was off for these delimiters, lest addresses be refused.

**Fix:** A record of several lines is refused if its first and last lines have the header's width, and a later line has values of the right
types.

**Test:** `tests/loading/test_misreadings.py`, `test_a_doubtful_file_is_refused`

**Cost:** Such a value needs `quotes=enclose`.
