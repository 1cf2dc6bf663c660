# The latest row of one customer, as a subquery, ends with `budget`

**Status:** Fixed

**Found by:** the tester of the new SQL.

**How it showed:** `SELECT (SELECT id FROM trips t WHERE t.rider = r.rider ORDER BY ts DESC LIMIT 1) FROM riders r WHERE rider = 7` is refused once the rows of `trips` pass `call_bytes`.

**Cause:** A subquery is planned when it is bound, before the outer rows are known. So it gets no list of their keys, and its `LIMIT` is applied on the coordinator.

**Fix:** A subquery that lists too many rows is planned for its outer rows, whose keys then narrow its scan.

**Test:** `test_the_latest_row_of_one_outer_row_is_found`.
