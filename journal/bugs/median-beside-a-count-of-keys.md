# A median beside a distinct count of many keys is refused

**Status:** Open

**Found by:** the SQL tester.

**How it showed:** With a million keys it gets `422 partial_bytes`. Two subqueries are answered.

**Cause:** Beside a percentile, each distinct value becomes a group.

**Fix:** Not tried. Each aggregate could be planned in its own way.

**Test:** `tests/query/test_open_query_bugs.py`, an expected failure.

**Cost:** None.
