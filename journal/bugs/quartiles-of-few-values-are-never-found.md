# Quartiles of few values in many groups are never found

**Status:** Open

**Found by:** the SQL tester.

**How it showed:** Three fractions of five different floats in 900 groups get `422 plans`.

**Cause:** `Search::split` never learns that a bucket has only one value.

**Fix:** Not tried. Hosts could send each bucket's least and greatest value.

**Test:** `tests/query/test_open_query_bugs.py`, an expected failure.

**Cost:** None.
