# row_number() over () ignored the order of its subquery

**Status:** Fixed

**Found by:** the SQL tester, at 13bb2623.

**How it showed:** The smallest total got place 1.

**Cause:** The subquery was merged, and its order applied after the windows.

**Fix:** A sorted subquery is not merged into a `SELECT` with a window or a `DISTINCT ON` that has no order of its own and can see one.

**Test:** `tests/query/statements/names_and_order.test`.

**Cost:** Such a window runs on the coordinator, so its rows must fit the caps.
