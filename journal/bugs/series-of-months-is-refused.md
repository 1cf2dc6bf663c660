# A series of months from a first day was refused

**Status:** Fixed

**Found by:** the tester of public bug reports.

**How it showed:** A start that came from a subquery, a cast or a zone, and a step of `-1 month`, got `400`.

**Cause:** The start's day was judged by the shape of its term.

**Fix:** It is judged by its value. A day after the 28th still ends the call.

**Test:** `tests/postgres/statements/times.test`.

**Cost:** None.
