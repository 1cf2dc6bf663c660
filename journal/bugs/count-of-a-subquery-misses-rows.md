# count(q.*) missed the rows of a subquery with a LEFT JOIN

**Status:** Fixed

**Found by:** the SQL tester, at 13bb2623.

**How it showed:** It gave 2 for 6.

**Cause:** It counted a column that is never null in its table, but was so in the subquery.

**Fix:** A table that no outer join can leave out counts every row. Any other counts a column that was never null where that table was named.

**Test:** `tests/query/statements/names_and_order.test`.

**Cost:** None.
