# A correction adds a row if jq or JavaScript has rounded its `_digest`

**Status:** Fixed

**Found by:** the `clients` tester, at b4b186c

**How it showed:** The update said "1 inserted", and both amounts were counted.

**Cause:** The digest was printed as a bare number, and an update inserts a whole row that it does not find.

**Fix:** It is printed in quotes. An update of such a table marks the digest as not given, and a row without a given key is never inserted.
Old log entries apply as before.

**Test:** `tests/loading/test_sources.py`, `test_a_correction_outlives_tools_that_round_and_invents_no_row`

**Cost:** Programs get `_digest` as a string.
