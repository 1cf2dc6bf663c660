# A LIMIT without an order gave the oldest rows

**Status:** Fixed

**Found by:** the SQL tester, at 13bb2623.

**How it showed:** With a subquery that names an outer column, it gave rows of the first day.

**Cause:** Only the plan in which hosts cut the rows added the order.

**Fix:** The `SELECT` itself is sorted by the time of its first table.

**Test:** `test_a_limit_without_an_order_gives_the_latest_rows`.

**Cost:** Where hosts cannot cut them, rows travelled with their time, which [refused large tables](limit-beside-a-window-is-refused.md).
