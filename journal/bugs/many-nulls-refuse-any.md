# `= ANY` of a subquery with over 100 nulls was refused

**Status:** Fixed

**Found by:** the random comparison with PostgreSQL.

**How it showed:** `x = any(array(select …))` was told that a list may have only 100 odd items. The same run showed a column beside an aggregate of outer columns being blamed for lacking a group.

**Cause:** Each null was compared by itself. Columns were checked against the groups one by one, before the aggregate was met.

**Fix:** One null stands for all. All columns are bound before any is checked.

**Test:** `tests/query/statements/sets_and_lists.test` and `keys_of_groups.test`.

**Cost:** None.
