# Totals and second headers are stored as rows, and a title passes for the header

**Status:** Fixed

**Found by:** the `usage` tester and the `loading` tester, at b4b186c

**How it showed:** `Total,4.00` doubled a sum, and a joined export stored its names as a merchant.

**Cause:** Such lines were known only by a value that failed to parse.

**Fix:** A row with `Total` or an empty key and the sum of those above is refused, across pieces too. So is a row of column names. A header
of one name gives way to a later one with more.

**Test:** `tests/loading/test_misreadings.py`, `test_a_row_of_totals_is_refused` and `test_headers_among_texts`

**Cost:** A sum for each column of a CSV body. Not measured by itself.
