# A parameter took the type of its first neighbour

**Status:** Fixed

**Found by:** the tester of clients.

**How it showed:** The node asked for an integer in `least(100, amount, $1)`, so asyncpg cut 9.99 to 9. In `ts::date between $1 and now()` it asked for an instant, and a day was lost.

**Cause:** The common type of several values widened only from a date. `BETWEEN` had one, where PostgreSQL makes two comparisons. `div` and `date_bin` went by their other argument.

**Fix:** It widens through all numbers and times. In a session, `BETWEEN` is two comparisons.

**Test:** `tests/postgres/statements/parameters.test`.

**Cost:** None.
