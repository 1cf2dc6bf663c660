# IN with over 100 times of day or intervals was refused

**Status:** Fixed

**Found by:** the SQL tester, at 13bb2623.

**How it showed:** `ts::time in (select …)` of 144 slots got 400.

**Cause:** A list held neither type, so each item became a comparison, of which 100 are allowed.

**Fix:** A list holds both, but for intervals with months.

**Test:** `tests/query/statements/names_and_order.test`.

**Cost:** None.
