# A median beside a distinct count of many keys is refused

**Status:** Fixed

**Found by:** the SQL tester.

**How it showed:** With a million keys it gets `422 partial_bytes`. Two subqueries are answered.

**Cause:** Beside a percentile, each distinct value becomes a group.

**Fix:** Once such a plan has met a cap, the percentiles of each term are planned apart from the other aggregates, and the groups are put together on the coordinator. All parts read one snapshot, so this waits for level 4.

**Test:** `tests/query/test_percentiles.py`.

**Cost:** The scan that meets the cap, and those of each part.
