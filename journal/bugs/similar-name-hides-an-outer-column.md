# A subquery took its userId for the outer user_id

**Status:** Fixed

**Found by:** the SQL tester, at 13bb2623.

**How it showed:** `where u.userId = user_id` was always true.

**Cause:** A name that differs in its underscores counted before the outer scopes were asked.

**Fix:** It counts only if no scope has the very name.

**Test:** `tests/query/statements/names_and_order.test`.

**Cost:** None.
