# The latest row of one customer, as a subquery, ends with `budget`

**Status:** Open

**Found by:** the tester of the new SQL.

**How it showed:** `SELECT (SELECT id FROM trips t WHERE t.rider = r.rider ORDER BY ts DESC LIMIT 1) FROM riders r WHERE rider = 7` is refused once the rows of `trips` pass `call_bytes`.

**Cause:** A subquery is planned when it is bound, before the outer rows are known. So it gets no list of their keys, and its `LIMIT` is applied on the coordinator.

**Fix:** None yet. Repeat the outer condition in the subquery, or use `row_number()` over the partition key.

**Test:** None.
