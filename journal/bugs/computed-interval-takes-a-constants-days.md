# A computed interval took the days of a constant beside it

**Status:** Fixed

**Found by:** the tester of clients.

**How it showed:** In Paris, `ts + coalesce(due - ts, interval '24 hours')` was an hour off across a change of clocks. `ts + 0 * interval '1 month'` moved a time in the repeated hour.

**Cause:** A constant's days were looked up by its length, which a computed value may have too. Months were added through the local time even if there were none.

**Fix:** Lengths tell the days only if no computed value can meet a constant that has other days. Otherwise the days follow the branches.

**Test:** `tests/postgres/statements/times.test`.

**Cost:** As a key or an extreme, such a choice can no longer be added across a change of clocks.
